# An `srun --wait` outside the batch script was not seen

**Found** by a model's reading of the manual, and shown on real Slurm. Such a job was slowed, and that timer can then kill its last task.

**Cause.** Slurm shows the option to nobody, so the adapter searched the batch script.

**Fix.** `deploy/wattlease-srun-prolog` is srun's own child, so it reads srun's options and variables, and marks the job's comment.
The first version spared any marked job at once. Then any user could have taken a job out of an event that was in force. So the leader must grant it, as it does a raised limit.

**Cost.** A line in `slurm.conf`, and a short script for each step. If the grant is refused the job is still slowed, and the promise is kept.

**Tests.** `test_so_is_one_whose_batch_script_does_not_show_that`, on real Slurm as an ordinary user, and `test_a_step_that_marks_its_job_has_it_spared_as_soon_as_no_promise_needs_it`.
