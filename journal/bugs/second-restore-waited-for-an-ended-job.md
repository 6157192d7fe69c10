# With a store lost, a second restore waited for the checkpoint of a job that had ended

**Found by.** An independent tester of restores, with real daemons.

**How it showed.** A job was cancelled after the backup, and a store was lost. The first restore went well. The roll call of a second waited
for the lost store, so no earlier job could start.

**Cause.** With a store silent, the first roll call failed the job but kept its manifest. The next audit told the witnesses of that
checkpoint, in place of the job's end. The second roll call found no shard of it, and took the silent store for its holder.

**Fix.** The roll call does not wait for a checkpoint that the log already names, if the witnesses say that its job has stopped for good.
The job stays failed and keeps its manifest, so a store that comes back keeps its copy, and `job restart` can use it.

**Test.** `test_with_a_store_lost_a_second_restore_does_not_wait_for_an_ended_job` in `tests/control/jobs/test_witnesses.py`. The test after
it shows that a late store's only copy survives.

**Rejected.** Dropping the manifest whenever a witness saw the job end. The silent store may have a later word, and its copy would be deleted.

**Cost.** A failed job whose only copy is on the silent store can be noted as having probably ended, though it can be restarted.

**Mended.** A second backup that was older than the first, and named an earlier checkpoint, still waited. A witness now keeps a job's end
when a restored log tells it only that the job has failed, with a checkpoint from before that end. A restart replaces it, as before. The
same file tests both.
