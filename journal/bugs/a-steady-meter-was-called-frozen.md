# A steady meter was called frozen

**Found by** `test_a_rolling_upgrade_to_a_new_format_keeps_an_event`, whose fake BMCs have no noise. Six busy servers offered nothing, with no fault.

**Cause.** The leader lifts a cap in two steps, and the first ends 3% above the job's draw. An agent took any reading within 4.6% of its cap for a job that the cap held down.
It so expected the second step to move the reading, and called the meter frozen when it did not. Such a server counts as one whose cap does not work.
A real BMC with coarse steps would do the same. It showed only once the timing of quick caps had come to probe all six servers.

**Fix.** A move is expected only if some reading since the cap was set came within the meter's bias and one deviation of it. One low sample of a noisy meter so changes nothing.

**Not taken.** Giving the fake noise would have hidden it. Judging by the last reading alone would have missed about 4% of the noisy meters that freeze at a cap, by arithmetic.

**Test.** `tests/agent/test_steady_meters.py`.
