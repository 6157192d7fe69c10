# A routine checkpoint took the load of a reserve

**Found** as a limit that the journal stated. With the whole offer sold, a save waited one period and then went ahead, and a firing just then was short.

**Cause.** Admission left no room for a dip that the leader would itself have to make.

**Fix.** Each reserve keeps room for the largest job that cannot put its save off past the reserve's end, and for the others' average. Only saves, moves and measurements may use that room, and the reserve is not shown as at risk while they do. See [footprints](../footprints.md).

**Cost.** A long reserve's offer is less by the load of the site's largest job that saves. A reserve that ends before any save must go ahead loses nothing.

**Also tried or weighed.** To put saves off for as long as a reserve stands would lose unbounded work in a crash. The first fix took every save to idle its job for a whole baseline. On the demo's site, whose jobs save every 30 s, that cut an hour's reserve from 112 to 60 kW, and a test on real daemons was refused its 80 kW. A save is now given a tenth of its period.

**Test.** `test_the_whole_offer_of_a_reserve_is_delivered_just_after_a_routine_save`, in `tests/control/jobs/test_saves_before_a_drop.py`.
