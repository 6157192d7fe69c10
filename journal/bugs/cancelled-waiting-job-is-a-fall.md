# To cancel a job that drew nothing sank a booked drop

**Found by.** an independent tester of events, on real daemons

**How it showed.** A gang had lost a server and was waiting for room. It was cancelled before a booked start, the load was taken to have fallen by 27 kW, and the drop was missed.

**Cause.** A job that waits was counted at its declared draw, also against free readings that lacked it.

**Fix.** Its [figure in the load](../load-of-a-held-scope.md) falls to nothing over ten free seconds, and that is what it takes away.

**Test.** `test_to_cancel_a_job_that_waits_is_no_fall_in_load`, in `tests/control/metering/test_load_at_start.py`.

**Cost.** None measured.
