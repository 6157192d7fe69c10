# A job that was being measured read as waiting to ramp back

**Found by.** An independent model tester of the page.

**How it showed.** With no event, new jobs read "paused: waiting its turn to ramp back".

**Cause.** That was the reason for any job that was held back with no event near. The pauses that measure a stop had none of their own.

**Fix.** A job's reason names the measuring while a probe pauses it.

**Test.** `test_a_job_whose_stop_is_being_measured_says_so`, in `tests/control/jobs/test_answers.py`.

**Cost.** None measured.
