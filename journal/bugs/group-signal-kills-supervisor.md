# `kill 0` in a wrapper killed the supervisor

**Found by.** an independent model tester of jobs

**How it showed.** A move took the job to step 0, and a job that exited 0 ran three times.

**Cause.** They shared a process group.

**Fix.** The program has its own.

**Test.** `test_a_wrapper_may_signal_its_whole_group` in `tests/runner/test_habits.py`.

**Cost.** None measured.
