# Parks that no promise needed emptied a reserve

**Found** by a model tester, on real daemons, with no fault. The leader parked 39 of 60 jobs two minutes before a long event, only to save throughput. A reserve of 250 kW gave 113.

**Cause.** Such moves and parks asked nobody, and the event counted against reserves only from 14 s before its deadline.

**Fix.** An event for which jobs have left has a footprint from now until they are back. The leader puts that longer footprint to the gate before it sends the first job. The log already says for which events it has acted, so a new leader has the same footprint. See [footprints](../footprints.md).

**Cost.** Those parks wait until the reserve's period is over. The test checks that they then come.

**Test.** `test_no_job_is_parked_for_throughput_until_a_reserve_can_spare_it`, in `tests/control/power/test_footprints.py`.
