# A baseline counted a job at its declared draw while its server changed

**Found by** a sweep, seed 134276627 with new terms. A hall's baseline was 1.7% too high, with no range.

**Cause.** A server that has just been raised or launched is estimated by the model until its meter catches up. An agent that restarts forgets what its job wants, and the model then has the declared draw.
In a rolling restart, jobs that declared 6,710 W and drew 5,416 each counted 24% high for about 2 s.

**Fix.** In that estimate, a job that no agent has watched draws no more than its workload usually does. Bounds and plans still count it as declared.

**Cost.** A job that truly draws more than the rest of its workload is estimated low for those seconds, which makes a drop a little deeper.

**Left.** A leader that has seen no job of the workload watched has only the declared figure.

**Test.** `test_a_job_that_nobody_has_watched_is_estimated_like_its_workload_and_bounded_as_declared`, and the stored plan.
