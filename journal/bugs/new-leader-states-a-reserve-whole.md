# A new leader stated a reserve as whole while its load was away

**Found by.** A model tester's report with no test: `left_mw` ignored the ramp back after a firing, and read as whole during a `short` one.

**How it showed.** Only after a change of leader. With one leader, no simulated run of about fifty stated more than a second firing gave.
With the leader killed, the reserve read as whole for 1.2 s, in one run while 5% of it was being given.

**Cause.** `left_mw` is the least of what the schedule and the ladder allow, and only the ladder counts from the present power. A new leader answers reads before its first round has made one.

**Fix.** Until then `left_mw` is null. Zero would also be safe, but would raise the reserve's alert at every failover.

**Test.** `tests/control/events/test_what_is_left.py` holds each reading to what the plant then gives.
