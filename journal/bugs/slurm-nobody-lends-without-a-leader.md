# With no adapter and no leader, a slowed Slurm job was killed at its limit

**Found by.** The work on [the deputies](slurm-adapter-dies-at-acceptance.md), which left it open.

**How it showed.** A job of two minutes was frozen for an event, and the adapter and every controller died. It stayed frozen, as it must,
and Slurm ended it with `TIMEOUT`. So it would in format 3, and on a server that stays cut off after its event.

**Cause.** Only the adapter lent time, or an agent that a leader asked to.

**Fix.** A server that slows a job with no leader to answer for it answers for it itself. Its agent keeps a child for as long as that lasts.
The child finds the server's jobs by their step daemons, so those that were never registered too, asks Slurm about only those, and lends as
the adapter does in an outage. It finds nothing to do where the adapter has lent enough.

**Test.** `tests/adapters/slurm/test_own_jobs.py`, and on real Slurm `test_a_server_with_no_leader_lends_time_to_its_own_jobs`.

**Cost.** By arithmetic, not measured: 12,000 busy servers with no leader send slurmctld about 300 requests a second for 100 s, and then 120
to 180. That is why each waits its turn, and a job with less time left than that wait can still be killed. A light job on a server that is
cut off gains the time though its cap did not slow it, since no agent can tell.

**Tried.** Rejected on paper: a lottery that picks a few servers to lend to the whole site. One server that is cut off would then lengthen
every job, and among 12,000 it would wait hours for its turn. One pass was not enough on real Slurm: a step is lifted only once its job has
the note, which took another 50 s.

**Mended.** At first the child took nothing back. A reviewer cut a server off for 45 s with the adapter dead, and its job kept 11 minutes, enough
to run into a booking that had counted on its end. So when the slowing is over, the child settles the loans that it began and nobody has added
to. The job keeps one more turn, since another of its servers may still be cut off. If the agent dies, or Slurm does not answer then, the loan
stays. `test_once_the_slowing_is_over_a_job_keeps_only_the_time_that_it_lost` shows it.
