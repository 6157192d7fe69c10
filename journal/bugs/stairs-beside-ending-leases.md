# With no leader, relays' pauses and ending leases each took the whole pace

**Found by** a model tester, on real daemons.

**How it showed.** Every controller died before a hall's gentle event. The relays paused that hall's jobs while the other halls' leases ended, and the site fell faster than `ramp_mw_per_min`.

**Cause.** The queue of leases knew nothing of the stairs. Reading the code showed two more of the kind: two halls' stairs overlapped, and a whole hall's leases went before those that another hall's event needed.

**Fix.** `control/power/leaderless.py` gives each target's stairs a time of their own, and the leases end around those times. The script now shows 82%.

**Test.** `tests/control/power/test_leaderless.py`.

**Cost.** One hall's jobs are paused earlier if another's stairs come after them. If leases and stairs together need more than the longest grace, all turns are still shortened to fit.
