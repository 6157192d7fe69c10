# A partition of two minutes deadlocked a gang

**Found by.** An independent model tester of the stores.

**How it showed.** No step was taken after the network healed, and the job read as running.

**Cause.** A guest's connection timed out with the answer unread. Rank 0 answered a repeated question only at its next safe point, which it
could not reach without that guest.

**Fix.** A thread of rank 0 serves the meeting once a round has lasted 10 s.

**Test.** `test_a_guest_that_missed_its_answer_gets_it_while_rank_0_is_at_work` in `tests/runner/test_gangs.py`.

**Cost.** One idle thread in rank 0. It needs the interpreter, which a collective that keeps the lock would deny it.

**Tried.** Not built: a confirmation from each guest, which adds a round trip to every step and which older copies of the library would not
send.
