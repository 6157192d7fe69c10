# A program that had failed was waited for

**Found by.** The work on [a release that was not taken](../release-not-taken.md). Its test is carried over, and the fix is written anew.

**How it showed.** A wrapped program failed as it saved, and left a monitor that catches signals. The job read as saving for ten minutes.

**Cause.** Whatever catches a signal may be saving, so the supervisor waited for it, though nothing could make the files usable any more.

**Fix.** The wait ends once a process that catches the job's own signal has failed. One that a passed-on signal stopped does not count,
since a later exit may excuse it.

**Test.** `test_a_failure_does_not_wait_for_what_the_program_left_behind`, in `tests/runner/test_exit_mode.py`.

**Cost.** None measured.
