# A booked drop stopped following the meter once jobs had moved for it

**Found by.** an independent tester of events

**How it showed.** Jobs were moved for a booked drop, and those that stayed then drew 8 kW less. The drop was short by as much, and read `kept`. A dip that made the leader act stayed in the target after it was over.

**Cause.** A held scope has no free readings, and only jobs that ended or started were followed.

**Fix.** [Each server is followed by its own meter](../load-of-a-held-scope.md) while nothing holds its job back.

**Test.** `test_a_drop_follows_the_meter_after_jobs_have_been_moved_for_it` and the three after it, in `tests/control/metering/test_load_at_start.py`.

**Cost.** Swings move such a drop's target as they move a free baseline.
