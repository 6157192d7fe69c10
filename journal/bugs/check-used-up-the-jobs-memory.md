# Checkpoints killed a job that was well under its memory limit

**Found** by a model tester, on real daemons. A job of 120 MB under `--memory 200MB` failed for good, since its check loaded the saved state.

**Cause.** The keeper added up all its descendants, among them our supervisor and the check, which we run beside the program.

**Fix.** Neither is counted. A variable marks the check. A limit of its own for the check was rejected: to kill it after the program has exited would cost the save.

**Cost.** Nothing limits a check's memory.

**Test.** `test_the_check_does_not_use_up_the_jobs_memory`, and the one beside it for the program's own.
