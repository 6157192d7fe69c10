# The last releases left silent servers' slices to beat alone

**Found by.** A model's reading of the code, confirmed in the simulator.

**How it showed.** Five of 30 sliced servers, of one phase, were cut off as a window ended. The other 25 were released in 170 s, and power then beat at 1.4 times the ramp limit for as long as the cut lasted.

**Cause.** With no limit in force every release counted as needed, "since slices must end somehow". But no order ends those of a silent server.

**Fix.** If silent servers' slices alone would pass the limit, no release may take the ripple past its room.

**Tried.** Calling those releases not needed at all also stopped them from going at the best moment of the period. That kept 23 jobs sliced, where 15 at most are now.

**Test.** `test_other_jobs_stay_sliced_for_as_long_as_silent_servers_need_them` in `tests/control/ramp/test_after_the_window.py`.

**Cost.** Up to about three jobs for each such server stay sliced until it is heard, found off or declared dead.
