# With the adapter dead, slowed Slurm jobs were killed at their limits

**Found by.** The manual admitted it, and a model reading it listed it as lost work.

**How it showed.** In the fake Slurm: a job that ran into a booking two hours away, with the adapter dead from then on, was frozen and timed
out. An event that came while the adapter was silent was accepted, and capped jobs with no loan.

**Cause.** Only the adapter can move a limit, and the leader made promises without regard to whether it had or could.

**Fix.** Time is lent when an event is booked, for each booking that the job reaches, and settling one event lends the next in the same
request. Every booking gets a hold, so no job that reaches one starts unseen. While the adapter is silent, no event is accepted or
lengthened that a job with a known limit could run into. A listing of slowed jobs that fails now counts as an outage, in which every job is
lent.

**Test.** `tests/adapters/slurm/test_limits.py`, `test_no_event_slows_a_job_whose_limit_a_silent_adapter_cannot_move`. What was left is
[fixed by deputies](slurm-adapter-dies-at-acceptance.md): the adapter dies in the seconds around an acceptance. So are a job that starts
unseen before an event is accepted, a step that begins while the adapter is dead, and a job that its reservation's end kills.

**Cost.** With the adapter silent, a site whose jobs have limits offers nothing. After a failover, acceptance waits for the adapter's next
poll. Long jobs need a grant under even a slight booking.

**Tried.** Sparing only the unlent jobs needs the planner to know, for each job, which events have been lent. Lending from the agents would
close the rest, but puts `scontrol` on thousands of servers and beside the lease. A standing loan would need the adapter to end jobs itself.
