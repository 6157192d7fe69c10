# A job that the prolog refused ended its neighbours' slices

**Found** by a model tester, on real Slurm, with no fault. A job with `srun --wait` got nodes past the hold, and was rightly refused. Eight sliced jobs there were let go, and a limit of 20 kW was missed at 33 kW.

**Cause.** In the pass that refused it, the job was still among those that run, so its full speed spread to every job on its nodes.

**Fix.** One function sets refused jobs aside, both when Slurm is read and after the permits are given. The tester's run then stayed at 16 kW, and was kept. It costs nothing.

**Test.** `test_a_job_that_is_refused_does_not_put_its_neighbours_at_full_speed`.
