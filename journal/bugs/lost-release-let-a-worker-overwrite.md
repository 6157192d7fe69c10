# One lost message let a restarted worker replace its checkpoint with step 0

**Found by.** An independent model tester of jobs, with daemons killed at random.

**How it showed.** The relays restarted as a checkpoint was acknowledged. A worker died in the next save, began again from nothing, and 0 s
of work replaced 5.3 s.

**Cause.** The acknowledgement is sent once. A restarted worker waits for the verdict on its last save, which has it sent again, but the
next order to save ended that wait with the verdict still unknown.

**Fix.** Each order to save also names the newest acknowledged checkpoint, and the agent acts on that first.

**Test.** `test_a_rank_that_missed_an_acknowledgement_hears_of_it_before_its_next_save` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** A few bytes in each order. Format 3 drops the field, so the gap stays until an upgrade is over.
