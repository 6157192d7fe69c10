# A slow restore carried a timed job into an event

**Found by** a model tester. One rank crashed, its restore took 150 s of the 180 declared, and an accepted event was missed at 156%.

**Cause.** The job was let restart because its time limit would end it first. That limit stands still during a restore, for which no time was allowed.

**Fix.** A restored instance is taken to end later by the longest time that its checkpoint should take to fetch, both when it is placed and in the forecast.

**Cost.** Such a job may now wait until the event is over.

**Test.** `tests/control/power/test_footprints.py::test_no_job_restarts_on_a_time_limit_that_its_own_restore_would_stop`.
