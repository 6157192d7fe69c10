# A reserve began before an event's load was back

**Found** by a model tester, on real daemons, with no fault. An event that parked jobs ended 65 s before a reserve, which then gave 50 of its 245 kW.

**Cause.** An event counted against reserves for a fixed 60 s after its window.

**Fix.** Its footprint lasts for as long as boots, restores and both ramp limits need, and then for a baseline's length. Another reserve's firing has the same return. See [footprints](../footprints.md).

**Cost.** An event and a reserve that are closer than that share the load, as if they overlapped. So do two reserves, which used to need no gap at all.

**Test.** `test_a_reserve_has_its_load_back_after_an_event_that_could_park`, and `test_a_reserve_has_its_load_back_after_an_event_under_a_minute_ramp`, in `tests/control/power/test_footprints.py`.
