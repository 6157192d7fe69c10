# A hall's booked limit kept jobs from leaving it

**Found by.** an independent tester of events, on real daemons

**How it showed.** With a deep limit booked three days ahead, a move out of the hall was refused, and a drained job stayed.

**Cause.** Every booking without `baseline_mw` was taken for a drop, which needs its load. A change of the site made the same mistake.

**Fix.** A limit says once whether it follows the load.

**Test.** `test_a_job_may_leave_a_hall_that_has_a_booked_limit`, in `tests/control/power/test_booked_drops.py`.

**Cost.** None.
