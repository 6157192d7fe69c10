# A routine checkpoint took the load of a reserve

**Found** as a limit that the journal stated. With the whole offer sold, a save waited one period and then went ahead, and a firing just then was short.

**Cause.** Admission left no room for a dip that the leader would itself have to make.

**Fix.** Each reserve keeps room for the largest job that cannot put its save off past the reserve's end, and for the others' average. Only saves and measurements may use that room, and the reserve is not shown as at risk while they do. See [footprints](../footprints.md).

**Cost.** A long reserve's offer is less by the load of the site's largest job that saves. A reserve that ends before any save must go ahead loses nothing.

**Also tried or weighed.** To put saves off for as long as a reserve stands would lose unbounded work in a crash.

**Test.** `test_the_whole_offer_of_a_reserve_is_delivered_just_after_a_routine_save`, in `tests/control/jobs/test_saves_before_a_drop.py`.
