# A job got its time limit back when its agent restarted during a restore

**Found by** a model's reading of the manual.

**How it showed.** A job with 15 s left of 80 was still running 50 s after the restore.

**Cause.** The agent kept what was left only in memory.

**Fix.** It notes the figure in the guard's file, which lasts as long as the job's processes can. The next agent takes it only for the instance that it finds running.

**Cost.** A write of 16 bytes to tmpfs every 4 s, for each job with a limit.

**Test.** `tests/control/jobs/test_restored_promises.py::test_a_job_keeps_its_time_limit_though_its_agent_restarts_in_the_outage`.
