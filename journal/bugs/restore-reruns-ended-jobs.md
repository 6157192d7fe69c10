# A restore ran a finished job again

- **Found by:** a model's reading of the manual.
- **How it showed:** Jobs that had no checkpoint, and had ended since the backup, were queued again.
- **Cause:** Stores witnessed only jobs with checkpoints.
- **Fix:** They witness the end of every job for which they had a fence.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_a_job_that_ended_with_no_checkpoint_does_not_run_again`.
- **Cost:** Stores write their testimony as any job ends, and all jobs now share its 20,000 places. An end that is older than those is still forgotten.
