# A mandatory limit paused the jobs that a booking was parking

**Found** by a model tester, on real daemons, with no fault. The site drew 54 to 60 kW against 22. In the simulator two stuck caps repeat it: every job is paused in its save, and the site draws three times its target.

**Cause.** One failed cap made the standing limit's own floor need a pause, on paper, so the slot read late. The gate measured further harm by the time for which jobs might be paused, and that was the same at the floor and at 0 W. Any event could have got in beside a late slot in the same way.

**Fix.** The gate now measures the energy that other commitments would take by pausing those jobs. So each longer, deeper or further pause is worse.

The same mistake was in time limits. Once a leaderless minute had made them look too late, any further hold was "no worse", though the jobs would still have ended in time. While an event is short and time limits may yet save it, a change that delays them is now refused. See [footprints](../footprints.md).

**Cost.** Nothing while no booking is at risk. While one is, a mandatory limit stays at its floor until the parking is over.

**Also tried or weighed.** Leaving the floor's own pauses out of both sides would have mended the standing limit alone.

**Test.** `test_a_mandatory_limit_pauses_no_parking_job_though_a_cap_has_failed`, and `test_a_booking_whose_time_limits_have_slipped_is_not_given_up`, in `tests/control/power/test_footprints.py`.
