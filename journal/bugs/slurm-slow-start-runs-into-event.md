# A Slurm job that was slow to start ran into an event with no grant

**Found by.** An independent model tester of the connectors, as a lead.

**How it showed.** On Slurm 22.05, a job's end moved by the 9 s that its `PrologSlurmctld` took. Waking a node takes minutes. So a job that
Slurm starts because it ends before a hold can be running in the event.

**Cause.** A job was taken to end by its limit, counted from when it got its nodes.

**Fix.** The longest start is added to the time by which a job can outlast its limit, which holds, reports and grants all go by.

**Test.** `test_a_job_is_taken_to_end_later_by_all_that_its_start_can_take`.

**Cost.** On such sites, jobs that end up to that long before a booking need a grant, and count against it, though they have long since
started. A prolog with no timeout has no bound, so its 5 minutes are a guess.

**Tried.** Rejected on paper: requeueing a job whose start has slipped. It may begin just as that is done, and not every job may be
requeued.
