# Restarted relays forgot the bookings of a site with a minute's limit

**Found by** a model tester, on real daemons.

**How it showed.** With every controller dead, the relays were restarted in turn. A booked event then stood at 115% of its target for its whole window.

**Cause.** On such a site the timers choose servers by their graces. A relay kept its arming on disk and not the graces, so it dropped those timers.

**Fix.** The graces are kept with the arming. A file from 0.5.0 has none, and is read as before.

**Test.** `tests/control/power/test_leaderless.py`.

**Cost.** The file grows by 9 bytes a server, on such sites only.
