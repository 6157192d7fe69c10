# A relay with no leader paused the whole site

**Found by** a model tester, on real daemons, in two ways. With one relay cut off from the controllers, a firing of 10 kW took 108 kW of 131, and a reserve of 50 kW that was called 8 s later gave 27. A relay that was stalled for 9 s woke to the trigger of a firing that had been released, and the site fell by 86 kW.

**Cause.** A relay took the lapse of its own grant for the lapse of its servers' leases, and so fired every rung. But each server was renewing its lease through its other relay.

**Fix.** Such an order is marked `unled`. An agent whose lease is fresh latches the trigger, lowers nothing, and reports to its other relay. That relay fires what is owed by its own ladder, or nothing if the firing is over. The agent asks four times, and obeys the first order if it has no answer in 0.4 s. In the testers' scripts the falls are now 24 kW, against 22 kW with no fault, and 0 kW.

| other option, reasoned and not built | against |
| --- | --- |
| The relay fires its usual rung if its servers report leases | Its ladder can be hours old, and it would still fire a released trigger |
| Send each release to every server | That mends only the stalled relay |
| The agent ignores the order for as long as its lease lasts | If the other relay has just died, the firing is 4 s late |

**Cost.** If one relay is cut off and the other has just died, a firing is 0.4 s later than before. The mark is a new field of format 6, so the old behaviour lasts until an upgrade is finished.

**Test.** `tests/control/events/test_unled_relays.py`.
