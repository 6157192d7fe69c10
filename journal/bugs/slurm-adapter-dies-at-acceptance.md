# A Slurm job was killed at its limit when the adapter died as an event was accepted

**Found by.** The work on [the dead adapter's loans](slurm-dead-adapter-lends-nothing.md), which left it open.

**How it showed.** A job of one minute was frozen for an event, with the adapter killed just before the acceptance. Slurm ended it with
`TIMEOUT`. So it did a job or step that began while the adapter was dead, and a job whose reservation ended.

**Cause.** One process could move limits, and the leader notices its death only after five seconds.

**Fix.** While the adapter is silent in an event, the leader gives a `LendTime` task to another agent every 3 s. Agents are root on Slurm's
nodes, and so may change jobs. That one runs the adapter's own lending once, in a child, for every job of the site. It never takes time
back, and each change holds the limit and its note, so any number may act at once. With the adapter alive nothing changes.

**Test.** `tests/adapters/slurm/test_deputy.py`, the loan stories with deputies,
`test_agents_take_turns_to_lend_time_only_in_an_event_with_the_adapter_silent`, and on real Slurm
`test_an_agent_lends_time_for_an_adapter_that_is_dead`.

**Cost.** Jobs that were not slowed keep the event's length too. The first loan comes up to 8 s after the adapter's last report, so a job
with less than that left can still be ended. With no leader, [each server lends to its own](slurm-nobody-lends-without-a-leader.md). A new task, which format 3 drops.

**Tried.** Rejected on paper: each agent lending to its own job, which is 12,000 callers of slurmctld and misses servers that are cut off;
waiting for the loans before accepting, which spends a short deadline and misses later steps; and `strigger`, whose program cannot tell
whether a job is slowed.
