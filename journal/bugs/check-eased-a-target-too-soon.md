# The simulator called a true `missed` false

**Found by** a sweep of fleets, in seed 381477065.

**How it showed.** The check said that a window was kept, and the fleet that it was missed.

**Cause.** The fleet was right. An easing was sent at 57.8 s and logged at 70 s, since the fleet had no quorum. Meanwhile a site withdrew its share, and power was 119 kW against the 108 kW that were still owed. The check counted the easing from its request, which is lenient for a miss, but too strict for a verdict of `missed`.

**Fix.** For that one question, an easing counts from its answer.

**Test.** `tests/lab/backends/simulated/test_easings.py`, and that seed on the code that showed it.
