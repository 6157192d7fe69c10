# A restore ran again a job that had failed for good

**Found by.** a model tester, on real daemons

**How it showed.** Its program had exited 0 with nothing new, so it may have finished. The roll call adopted it, and started it again.

**Cause.** The agent's word on the failure was dropped while the log lacked the job. After the adoption, the leader acted on the rank's phase before the next report came.

**Fix.** That word is kept, and heard at the adoption.

**Test.** `test_an_adopted_job_that_had_failed_for_good_is_not_run_again` in `tests/control/jobs/test_witnesses.py`.

**Cost.** None.
