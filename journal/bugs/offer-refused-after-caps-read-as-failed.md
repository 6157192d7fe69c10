# An offer is refused when taken, after three caps read as failed

**Found by.** the simulator, plan 2003417

**How it showed.** An offer was refused 70 ms after it was made, by 5%.

**Cause.** In between, three more of 23 servers reported that their caps had failed, and the floor rose by 220 W. The plan's meters lag
twice as long as rated, which is the likely reason for five such reports at once.

**Fix.** None. To honour the offer would be to accept an event against what the leader has just learned, and a refusal is the lesser harm.

**Test.** It is a stated limit, and the last test of `tests/control/metering/test_cap_speeds.py` holds the refusal. The plan no longer reaches it.

**Cost.** None measured.
