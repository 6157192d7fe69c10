# A move to another hall exited 0 and did nothing

**Found by.** An independent model tester of the clients.

**How it showed.** `job move --hall B` during a move to A succeeded, and the job went to A.

**Cause.** Any move during a move was taken for a repeat.

**Fix.** The answer is made after the entry is applied, and is a conflict unless the job is on its way to that hall.

**Test.** `tests/control/requests/test_calls.py`, `test_a_move_to_another_hall_than_the_one_under_way_is_a_conflict`.

**Cost.** None measured.
