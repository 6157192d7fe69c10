# A resume that could not be started cost the checkpoint

**Found by.** an independent model tester of jobs

**How it showed.** With no execute bit on the script, the job ran from step 0 three times and failed with no checkpoint.

**Cause.** `Popen` raised past the wait for the upload.

**Fix.** It is an exit with 127 like any other. While the files are untouched, a job of one server also answers later orders with them.

**Test.** `test_a_resume_that_cannot_be_started_does_not_cost_the_checkpoint` in `tests/runner/test_habits.py`.

**Cost.** Such a failure is reported up to 8 s later if its checkpoint is given up.
