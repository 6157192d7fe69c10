# A booked drop stopped following the load, and a dip stayed in its target

**Found by.** an independent model tester

**How it showed.** A short dip put a booking under its floor. From then on its load stood still, whether it came back or fell further.

**Cause.** A commitment under its floor held its scope in order to park jobs and switch servers off, even where there was none of either.
Held seconds count in no baseline.

**Fix.** It holds its scope only once there is something to park or switch off. Where there is, the load is still followed only by the jobs
that end.

**Test.** `test_a_short_dip_in_load_does_not_stay_in_a_drop_that_nothing_can_be_parked_for`.

**Cost.** None measured.
