# One dead server kept its gang's other servers from being paused again

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** A gang of 20 ended with one server dead. The 19 jobs that followed were granted as freezable, could not be registered,
and drew 96 kW against 50.

**Cause.** A stopping job held all its servers until every one had answered. That is needed only for a job that may be started again.

**Fix.** Another scheduler's job gives up each server as it answers. One that loses a server to a power cut or to `declare-dead` gives up
only that server: it used to be ended, and so thawed on the rest. The adapter grants no server that a stopping job still holds.

**Test.** `tests/control/jobs/test_external_servers.py`, and `test_no_job_is_granted_servers_that_an_ended_job_still_holds`.

**Cost.** One more listing in each pass that lets a job go. While format 3 is in use, jobs that need a grant wait for the dead server's
gang.

**Tried.** Ending the job at once is simpler, but a late server would be thawed with nothing charged to the ramp.
