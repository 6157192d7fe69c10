# Failing drains stopped all other checkpoints, and all repair

**Found by.** An independent model tester of the stores.

**How it showed.** Four drained jobs whose saves raised. In 150 s no other job checkpointed, and a lost copy was not replaced.

**Cause.** Every try of a leaving job had the storage to itself, and a dropped move was begun again at once.

**Fix.** Only a first try goes first. A drain waits until its job has saved again.

**Test.** `test_a_leaving_job_whose_save_has_failed_no_longer_has_the_storage_to_itself` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** None measured.
