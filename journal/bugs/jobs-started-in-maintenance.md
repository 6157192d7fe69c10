# Jobs that started during maintenance ran into a booked event

**Found** by a model tester, on real daemons, in plain use. Jobs started after `maintenance start`, the controllers were stopped as planned, and a limit of 18 kW was missed at 27 kW.

**Cause.** Maintenance was put into the agenda only to judge the maintenance itself.

**Fix.** Every agenda reads it from the ledger, as a time in which no time limit runs and no job is parked. Its entry is now a gated change, so no start is judged while it is on its way into the log. Maintenance is also refused if a glide would begin inside it. See [footprints](../footprints.md).

**Cost.** Those jobs wait until the event is over.

**Test.** `test_no_job_starts_on_a_time_limit_that_maintenance_could_stop`, in `tests/control/power/test_footprints.py`.
