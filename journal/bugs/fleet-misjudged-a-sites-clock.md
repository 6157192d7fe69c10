# A new leader of a fleet misjudged a site's clock

**Found by** the simulator, in seed 65000546: a hold was due 57 ms after its event. [The trace](../fleet-evidence.md) pointed to the leader's own calendar, which had moved by 0.11 s since its first poll.

**Cause.** A poll's result was kept as a difference of two calendars. The fleet's follows the median of its controllers, and late messages pull that back for a moment. The stale difference then stood until the next poll.

**Fix.** The leader adds up the moves of its own calendar, and shifts older results by them.

**What failed.** Timing polls by the lease clock alone. That clock drifts, so eight polls together ruled out the truth, and plan 519850780 had a hold 2 ms late. A site that was cut off for long would have seemed skewed.

**Test.** The last in `tests/fleet/test_calendars.py`. The stored plan had come to pass by chance, so it shows nothing by itself.

**Cost.** None.

Two leads from the same reading were mended with it. A request that had had no answer was sent again with its old list of promised holds, so a restored site could have judged a promised hold afresh. And cover followed a site's safe caps up, but not down.
