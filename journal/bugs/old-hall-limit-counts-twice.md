# A hall's old limit was taken off a reserve twice

**Found by** a model tester, on real daemons. After 30 minutes under a hall's standing limit, a whole reserve read 6 kW left of 22.

**Cause.** By then the baseline has sunk to the limit, and the limit's footprint was still taken off it.

**Fix.** Reserves add back what such a hall's baseline lacks, before any footprint is taken off.

**Cost.** None.

**Test.** `test_a_halls_limit_that_has_sunk_the_baseline_is_not_taken_off_it_again`.
