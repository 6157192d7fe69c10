# After a failover in an event, a job that ended counted at its past peak

**Found by.** an independent tester of events, on real daemons

**How it showed.** A gang in a light last phase ended under a new leader. The fall was 26.6 kW in place of 3.2, and the booked drop was missed.

**Cause.** A new leader began each job's figure from the most that it had drawn.

**Fix.** [It inherits the figures](../load-of-a-held-scope.md).

**Test.** `test_a_new_leader_in_an_event_takes_a_job_that_ends_at_what_it_last_drew`, in `tests/control/metering/test_load_at_start.py`.

**Cost.** None beyond the rule's.
