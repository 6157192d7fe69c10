# A statement of five-minute intervals held the leader for most of a second

**Found by** a model tester, and kept as a known issue.

**Cause.** It was one step, over every event of 13 months and then each of the month's 8,900.

**Fix.** A site's leader makes it a piece in each step. The leader's own long work was not used, since that holds back entries and digests, and ends in one step after 0.5 s.
With 110,000 intervals, the longest step fell from 0.64 s to 19 ms of CPU.

**Cost.** At most 8 large ones wait at a time, and more are `unavailable`. An event that is open can change while it is made, and the statement then says that it is not final.

**Left.** A fleet, and a leader that stands by, still take one step.

**Test.** `tests/control/test_history.py::test_a_statement_of_many_intervals_is_made_in_small_steps`, which counts records in each step.
