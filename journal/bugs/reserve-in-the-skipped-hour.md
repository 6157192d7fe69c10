# A reserve in the skipped hour ended before it started

**Found by.** a model tester, on real daemons

**How it showed.** On the day that clocks go forward, a period of 02:45 to 03:15 became 01:45 to 01:15 UTC. 5 MW were accepted on a site of 131 kW. Once rooms went by footprints, the same request raised an error in the leader.

**Cause.** 02:45 does not exist on that day, and is read as 03:45. The end was not moved with it.

**Fix.** Such a period keeps its length.

**Test.** `test_a_period_that_begins_in_the_skipped_hour_keeps_its_length` in `tests/model/test_reserve_terms.py`.

**Cost.** On that day it can overlap a reserve of the next hour, and then shares the load with it.
