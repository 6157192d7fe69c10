# Work that a job started by ssh outlived the deputy's kill

**Found by.** A model's reading of `runner/deputy.py`.

**How it showed.** With a rank's keeper and agent both dead, the deputy killed the rank, and a stand-in for its gang's ssh session ran on. It could have finished unseen, and been run again.

**Cause.** Only the agent looked for [such sessions](work-by-ssh-outlived-its-job.md).

**Fix.** The deputy kills them too, once the rank's own processes have gone.

**Test.** `test_a_session_ends_with_a_job_whose_keeper_and_agent_are_dead`.

**Cost.** None.
