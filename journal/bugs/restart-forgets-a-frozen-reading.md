# An agent's restart made a frozen reading believed again

**Found by.** An independent model tester of the servers.

**How it showed.** A reading that had frozen on an idle server was rightly doubted once a job started. After the agent's restart, status
showed 4,499 W for a true 5,600 W.

**Cause.** The doubt began only at a job's start, which a new agent does not see.

**Fix.** An agent that starts beside a running job treats a first reading under the lowest cap as it would at the job's start: it has to
move.

**Test.** `test_a_restarted_agent_doubts_a_running_jobs_low_reading_until_it_moves`.

**Cost.** A quiet job on a meter with no noise at all counts at its peak after a restart, until its draw changes.
