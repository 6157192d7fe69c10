# A reserve's firing kept jobs alive into a booked event

**Found** by a model tester, on real daemons, with no fault. Thirty jobs that can only be capped were let start, since their time limits would end them before a booked limit. A firing capped them, their limits stood still, and the site drew 140 kW against 95.

**Cause.** The agenda added the windows of events and standing limits to each time limit, and knew nothing of reserves.

**Fix.** A reserve's footprint is its periods, a whole firing after each, and the return. No time limit is counted on to run there, and no parking slot is put there. A reserve's offer is 0 where its footprint would harm an event. See [footprints](../footprints.md).

**Cost.** Beside a reserve that always stands, no booking counts on any time limit. In the tester's case the reserve of 100 kW is refused, and the same reserve after the event is accepted.

**Also tried or weighed.** To lend only one firing's length would be wrong, since a call during a firing starts its hold again.

**Test.** `test_no_reserve_is_sold_whose_firing_would_stop_a_bookings_time_limits`, and `test_no_job_starts_on_a_time_limit_that_a_firing_could_stop`, in `tests/control/power/test_footprints.py`.
