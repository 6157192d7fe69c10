# Idle pool workers voided a good save

**Found by.** An independent model tester of jobs.

**How it showed.** A program saved and ended by the signal. Its workers idled on for 10 minutes, and then the job went from step 68 to 0.

**Cause.** They had inherited the handler, and so counted as still saving.

**Fix.** They do not count if the first process was no shell, had written the files when it ended, and none has changed since.

**Test.** `test_idle_workers_that_inherited_the_handler_do_not_void_the_save` in `tests/runner/test_long_waits.py`.

**Cost.** The job still waits the 10 minutes, since a launcher's workers may really be slow to save.
