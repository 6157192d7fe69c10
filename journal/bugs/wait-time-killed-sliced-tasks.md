# `WaitTime` killed the slower task of a sliced step

**Found by.** A model tester, on real daemons.

**How it showed.** A task needed 15 s more than its job's first. Sliced, it passed `WaitTime=30`, and 4 jobs of 4 failed.

**Cause.** The adapter knew nothing of that timer, which runs inside `srun` and cannot be moved.

**Fix.** With `WaitTime` set, no job can be lent time, so all count at full speed. A job's own `srun --wait` is [another bug](srun-wait-kills-sliced-tasks.md): no command of Slurm's shows it. An agent could see it on the one node where `srun` runs, but only once the step has begun, when an event may already count on the job.

**Test.** `test_no_job_is_slowed_where_srun_kills_stragglers`, and `test_wait_time_is_read`.

**Cost.** Such a site offers nothing until it sets `WaitTime=0`.
