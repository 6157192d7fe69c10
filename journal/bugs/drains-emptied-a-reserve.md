# Drains took away the load of a reserve

**Found** by a model tester, on real daemons, with no fault. A hall was drained, its jobs all left at once and came back at the ramp's pace, and a reserve of 130 kW gave 91.

**Cause.** To the gate, a move took no load away.

**Fix.** A move begins only if its job's load fits in what every near reserve can spare, less all that is leaving or has yet to come back. See [footprints](../footprints.md).

**Cost.** Beside a tight reserve a drain moves one job at a time, and a job that is larger than what is spare waits for the period's end.

**Test.** `test_drains_go_no_faster_than_a_reserve_can_spare_their_load`, in `tests/control/power/test_footprints.py`.
