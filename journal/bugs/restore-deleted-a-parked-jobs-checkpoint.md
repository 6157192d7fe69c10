# A restore deleted the checkpoint of a job that was parked after the backup

**Found by.** The journal admitted it, and an independent model tester showed it on real daemons.

**How it showed.** Three parked jobs were unknown after the restore, and their six copies were deleted within 35 s.

**Cause.** Only the log and a running rank had a job's description, and the audit takes a job that the log lacks for one that has ended.

**Fix.** A store keeps the description of each job of which it holds a shard ([papers](../papers.md)). The roll call queues such a job with
its checkpoint. Shards with no description are kept for 30 days, and status names them.

**Test.** `test_a_job_that_only_the_stores_know_goes_on_from_its_checkpoint` and
`test_shards_that_nothing_describes_are_kept_and_named_until_their_time_is_up`.

**Cost.** Jobs' commands and environments now lie on the stores, beside their checkpoints. A store makes one more synced write when it first
holds a job's shard, and one when the job ends.
