# A heterogeneous step with a time limit takes its job out of a booking

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** A booking counted on freezing a job, which then ran `srun --time=30 a : --time=30 b`. It was registered anew at full
speed, and the event was missed.

**Cause.** No time can be lent to such a step, and a job that can be lent none is never slowed.

**Fix.** Open.

**Test.** `tests/known/test_slurm_split_step.py`.

**Cost.** None.

**Tried.** On Slurm 22.05, `StepId=1.0+1` and `StepId=1.0` both change only the first component. `StepId=1` changes every step, so the
limits can be removed. But they cannot be put back: that form would set the batch step's too, and the first component's timeout ends no
other. A step that is meant to end by its limit would then run until the job is killed, which loses work to save the event.

Setting every step's limit at once, and then lifting the batch step's alone, takes two requests. Between them the batch step can be past its
limit, and an adapter that died there would cost the whole job. That was not tried on Slurm.
