# A glide took the load of a reserve that still stood

**Found** by a model tester, on real daemons, with no fault. An event that started after a reserve's period glided down inside it, and the reserve gave 42%.

**Cause.** The event counted against reserves only from 14 s before its deadline.

**Fix.** Its footprint deepens at the glide's pace, so a reserve that ends early in the glide loses only that much. The worst moment of a period is now its end or a footprint's end, and no longer a beginning. See [footprints](../footprints.md).

**Cost.** The event is offered what the reserve can spare, plus what can fall after the period.

**Also tried or weighed.** A footprint that is at full depth from its first moment is simpler. But a little more load would then move its edge into a period, and turn a whole reserve into a very short one on paper.

**Test.** `test_a_glide_leaves_a_reserve_its_load`, in `tests/control/power/test_footprints.py`.
