# A job could not open /dev/stderr

**Found by.** an independent model tester of jobs

**How it showed.** A script with `set -e` did its work three times and failed.

**Cause.** The output pipe was root's.

**Fix.** It is given to the job's user.

**Test.** `test_a_job_can_open_its_own_output` in `tests/runner/test_habits.py`.

**Cost.** None measured.
