# A new leader sold the load that an ended standing limit had yet to give back

**Found by** a model's reading of the code, and shown in the simulator.

**Cause.** Only the leader under which the limit ended counted its load as away. The next accepted an event that left a reserve short.

**Fix.** A new leader takes up each standing limit that took a limit and ended in the last 30 minutes, if its scope is still held. It costs a pass over the standing limits, once a term.

**Test.** `tests/control/events/test_reserves_beside_halls.py::test_the_load_of_a_cancelled_standing_limit_is_not_sold_before_it_is_back[True]`.

## The same after a firing

A model tester saw another reserve give 77% on real daemons. A firing had been released after its period, so its reserve's claim was gone, and nothing counted its load as away. Such a firing now returns as an event does. The test is `test_the_load_of_a_firing_that_outlasts_its_period_is_not_sold_before_it_is_back`, in the same file.
