# A reserve was oversold while an event had servers off

**Found** by a model tester, on real daemons, with no fault. It was booked during an event that had parked most jobs, for a time when they would be back, and gave too little.

**Cause.** The load counted the parked jobs. The floor of a near reserve counted their servers as off.

**Fix.** While any job is parked or any server is off, a reserve has the higher of the present floor and the floor with all of them back. See [footprints](../footprints.md).

**Cost.** Such a reserve is offered what it would have been before the event.

**Test.** `test_a_reserve_that_is_booked_while_servers_are_off_counts_them_as_on`, in `tests/control/power/test_footprints.py`.
