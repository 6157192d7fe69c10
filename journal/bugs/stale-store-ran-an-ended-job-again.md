# A store that was away had an ended job run again after a restore

**Found by.** Reading the roll call.

**How it showed.** A store was down while a job ended. It came back with the restore, and the job was started from its old shard.

**Cause.** A shard was taken for proof that its job was live.

**Fix.** The other stores [remember that it ended](../papers.md#witnesses).

**Test.** `test_a_job_that_ended_while_a_store_was_away_does_not_run_again` in `tests/control/jobs/test_witnesses.py`.

**Cost.** A job that took its first checkpoint after the backup, and then ended, now fails in the restored log. It used to run again from
its start.
