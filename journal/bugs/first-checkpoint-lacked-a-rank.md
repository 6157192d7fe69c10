# A gang's first checkpoint lacked a rank

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** Rank 0's first dump was acknowledged beside rank 1's empty shard. They resumed at steps 100 and 0, and the job ended `done` with a wrong
result. The same followed when rank 1 was killed in its first ordered save.

**Cause.** A check's `none` means both that a rank has no state and that it has yet to save.

**Fix.** See [ranks with no state](../ranks-with-no-state.md).

**Test.** `TestARankThatPrintsNone` in `tests/runner/test_whole_dumps.py`.

**Cost.** A gang with workers that is never told gets its first checkpoint one dump later.
