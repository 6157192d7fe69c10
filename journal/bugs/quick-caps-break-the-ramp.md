# Caps that were quicker than rated broke the ramp limit

**Found by.** an independent model tester of histories

**How it showed.** 12.4 kW came within a tenth of a second, against 10 kW a second.

**Cause.** A raise was booked as a straight line of exactly its rating, which is only the slowest.

**Fix.** Every rise is booked as if it could take any time up to its rating. That also covers the two seeds whose caps were slower than
rated (47104435, 2006560).

**Test.** `test_no_mix_of_quick_slow_and_late_rises_passes_the_limit_in_any_second`, which now draws how long each takes.

**Cost.** In that test power returns at about 45% of the limit, where it was over 55%.
