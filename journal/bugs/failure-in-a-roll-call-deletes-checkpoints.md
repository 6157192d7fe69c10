# A job that failed during a roll call lost its checkpoints

**Found by.** a model tester, on real daemons

**How it showed.** Its checkpoints came after the backup. It failed for good before the stores had been searched, and `job restart` had nothing to start from.

**Cause.** A failed job with no checkpoint in the log is over, and the stores are told to delete its shards.

**Fix.** Such a job stays `stopping` until the roll call can find no more for it.

**Test.** `test_a_job_that_fails_before_its_checkpoint_is_found_keeps_it` in `tests/control/jobs/test_witnesses.py`.

**Cost.** Its servers stay taken for as long as a store is awaited.
