# `maintenance start` returned while jobs were still frozen

- **Found** by a model tester, on real daemons.
- **Showed** as five of six jobs that stayed frozen for the whole maintenance, once the controllers had been stopped as the command allowed. An event had just ended, and the agents had restarted in it.
- **Cause.** The command waited only for jobs whose draws had been measured, so that new starts could not keep it waiting. An agent that restarts forgets that measurement, and a young job has none.
- **Fix.** Every running job that was there when the maintenance began is waited for.
- **Test.** `test_maintenance_waits_for_frozen_jobs_whose_agents_have_restarted`.
- **Cost.** The command also waits for a job that had just started.
