# A new leader of a fleet misjudged a site's clock

**Found by** the simulator, in seed 65000546: a hold was due 57 ms after its event. [The trace](../fleet-evidence.md) pointed to the leader's own calendar, which had moved by 0.11 s since its first poll.

**Cause.** A poll's result was kept as a difference of two calendars. The fleet's follows the median of its controllers, and late messages pull that back for a moment. The stale difference then stood until the next poll.

**Fix.** Polls are timed by the lease clock, and the fleet's calendar is taken off only when the difference is used.

**Test.** The last in `tests/fleet/test_calendars.py`. The stored plan had come to pass by chance, so it shows nothing by itself.

**Cost.** None.

Two leads from the same reading were mended with it. A request that had had no answer was sent again with its old list of promised holds, so a restored site could have judged a promised hold afresh. And cover followed a site's safe caps up, but not down.
