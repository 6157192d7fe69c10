# An event's own glide kept jobs alive into its window

**Found** by a model tester, on real daemons, with no fault. Under `ramp_mw_per_min` the glide capped the jobs minutes early, their time limits stood still, and the site drew 186% of the target.

**Cause.** Shedding was taken to begin 14 s before the deadline, on every site.

**Fix.** A footprint begins when its glide could: the whole fall from today's load at the usual pace, after the turns of other scopes, and 30 s more in which the governor already has the glide. An offer searches for the deepest target whose glide is short enough. See [footprints](../footprints.md).

**Cost.** Such jobs must end before the glide, and not only before the window. In the tester's case that is about 200 s sooner, and the site file that adds the minute ramp is refused.

**Test.** `test_no_minute_ramp_is_applied_whose_glide_would_stop_a_bookings_time_limits`, in `tests/control/power/test_footprints.py`.
