# One measurement's slices began before the last one's had ended

**Found by.** The simulator (seed 298).

**How it showed.** Outside any event, power rose 11% faster than the ramp limit.

**Cause.** Three jobs had been sliced to measure their stops. A save held the ramp's budget, so they were not resumed, and three more were sliced beside them.
Each batch had been given the whole budget.

**Fix.** No measurement pauses a job while a server that can be reached is still sliced.

**Test.** Seed 298, in `tests/lab/backends/simulated/test_runs.py` and the stored plans.

**Cost.** The next batch waits until the last is resumed.
