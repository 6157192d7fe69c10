# A firing kept an event's depth, and a later reserve was sold that load

**Found by** a model tester, on real daemons, with no fault. A reserve of 15 kW was called inside an event of 40 kW, and held for 200 s. A reserve that began after the event's return gave 46 of 68 kW.
With two reserves and no event, the quicker one read `armed` after its `recovery_s`, and was short.

**Cause.** A firing counts from the last 10 s, whatever held them down, and keeps that level. Admission forgot the event at the end of its footprint, and counted the firing as its own MW.

**Fix.** Where a reserve stands during a footprint, another's firing or the site's return, that lasts for the others until such a firing would be over and back.
A new reserve is offered only the held load until every firing under way is over. A reserve reads `recovering` while a later firing keeps its depth.

**Cost.** With two or more reserves, one that begins within another's hold of an event is offered that event's depth less. A lone reserve's offer is unchanged.

**Left open.** Room is kept for one such step, at the least hold. Firings that overlap in a chain, or one that calls or a low frequency prolong, can carry a depth further.
Room for that has no bound. So in the second case the fix is only a true state: `recovery_s` counts from the later firing's release.

**Tests.** `tests/control/events/test_carried_depths.py`, and `test_it_recovers_for_as_long_as_another_firing_keeps_its_depth` in `test_rearming.py`.

**A first version** looked at every span once for each length of hold. With 200 reserves of 180 periods that added 0.2 s to each change of the claims. It now looks at each period once.
