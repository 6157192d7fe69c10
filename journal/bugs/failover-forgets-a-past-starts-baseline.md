# A new leader had no baseline for a start that was past

**Found by.** an independent model tester of the core

**How it showed.** After one failover, a drop that had started 35 s earlier got a baseline from after that start, 70% too high. It read
`kept`.

**Cause.** Each second the leader sends its last twelve free seconds, and followers replaced all that they had with them.

**Fix.** Followers keep the older ones, as many as the leader does.

**Test.** `test_a_new_leader_has_the_baseline_of_a_start_that_is_past` in `tests/control/power/test_booked_drops.py`.

**Cost.** None measured.

**Tried.** A start from before the record, which is about 200 s long and is lost by a restart, still gets the oldest reading:
`tests/known/test_baselines.py`.
