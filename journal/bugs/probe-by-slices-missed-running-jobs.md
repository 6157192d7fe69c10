# `probe_by_slices` had no effect on running jobs

**Found by.** A model tester, on real daemons and real jobs.

**How it showed.** Eight servers ran only gangs, and offered only their caps. The offer said to await a quiet time, which could never help. With the setting on and the agents restarted, the throttle was still never timed.

**Cause.** The setting was copied into each rank's files at its launch. For the same reason, turning it off spared no running job.

**Fix.** The runner reads its own setting at each look. The offer names the setting.

**Test.** `test_a_changed_leave_to_probe_by_slices_holds_for_a_job_that_runs_already`.
