# A standing limit that first binds in an outage keeps the outage's baseline

**This is open.** A model tester found it on real daemons, with the relays down for 18 s, and again with 4 of 16 agents down.

- **Showed** as a baseline of 48 kW for a free load of 96, while the site drew 70. Every drop was refused, still 40 s after all had answered.
- **Cause.** Seconds in which leases have lapsed count as free unless a hall is held already. The limit then holds the hall, and so freezes them.
- **Weighed, and not built.** Every outage under a standing limit could hold its halls. But a long outage would then freeze a baseline that is too high, and a drop from that gives the grid less than it was told. Today's error is on the safe side. The fix is to go back to the last seconds that were read closely, as a hold begins.
- **Test.** The last of `tests/known/test_unseen_figures.py`.
