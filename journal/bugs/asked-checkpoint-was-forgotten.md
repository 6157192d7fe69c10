# A checkpoint that was asked for was forgotten

**Found by.** An independent model tester of the clients.

**How it showed.** After `site apply` or a failover, nine or ten of ten were never taken.

**Cause.** The request was only in the leader's memory.

**Fix.** The job's record counts requests, and a checkpoint meets those that came before it was begun.

**Test.** `test_a_checkpoint_that_was_asked_for_is_taken_by_the_next_leader` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** A new kind of entry, so until format 4 is in use a request can still be forgotten.
