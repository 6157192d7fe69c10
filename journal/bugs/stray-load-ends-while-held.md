# Load of no known job that ended under an event was no fall

**Found by.** The simulator, once it [knew the fall from the plant's own jobs](../tighter-checks.md) (plan 67885).

**How it showed.** Such load ended while an event held its hall. A booked drop that followed was 14% over what it owed, and read `kept`.

**Cause.** A held hall has no free readings, so its load is followed by the jobs in the log. This load is in none.

**Fix.** The leader remembers what it drew in the free readings. In a held hall it has gone once it draws under a quarter of that, and is counted again if it comes back, so that lulls add up to nothing.
A leader that takes over in an event [inherits those figures](failover-forgets-stray-load.md).

**Test.** `test_load_of_no_known_job_is_a_fall_for_as_long_as_it_is_gone`, in `tests/control/metering/test_turnover.py`, and the stored plan.

**Cost.** None measured.

**Tried.** A new leader counted such load by its first readings. But a meter goes on showing a job that has just been moved away, and two of those made a false fall of 10 kW (`test_jobs_moved_out_for_it_just_before_a_failover_are_no_fall_in_load`).
