# Another copy of one dump counted as a new checkpoint

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** A job that always failed at one step was tried 13 times, and never failed for good. For another, `job restart --previous` gave the same bad
dump again.

**Cause.** Each copy cleared the job's failures and became a new generation. Its work was the time that the keeper had run, so it always seemed to have grown.

**Fix.** Keepers repeat their last figure of work unless some rank's number has grown. From format 6, the ledger lets a manifest with the same figure replace
only the newest checkpoint, and leaves the failures.

**Test.** The last two tests of `tests/control/jobs/test_succession.py`, and `test_a_copy_holds_more_work_only_if_some_ranks_number_has_grown` in
`tests/runner/test_whole_dumps.py`.

**Cost.** None. The tester's job now fails for good after 3 tries.

**Weighed and dropped.** To have the keeper refuse the copy. It does not know whether its last copy was acknowledged, `job checkpoint` would not be answered,
and a healthy job would read as failing to save.
