# A job's own `srun --wait` could kill its slowed tasks

**Found by.** A model, while mending [`WaitTime`](wait-time-killed-sliced-tasks.md).

**How it showed.** On real Slurm, such a job was registered as one that may be sliced.

**Cause.** No command shows the option.

**Fix.** The adapter reads each job's batch script once, and a job that sets the timer there is granted and run at full speed. One that is set in another file, or in the submitter's environment, is still unseen.

**Test.** `test_a_job_whose_srun_kills_stragglers_is_not_slowed`, on real Slurm, and `test_stragglers.py`.

**Cost.** One `scontrol` call for each job, for at most 1 s of a pass. Such jobs offer nothing, and another program's `--wait=5` passes for the option.
