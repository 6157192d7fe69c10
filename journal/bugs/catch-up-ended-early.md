# A catch-up ended before its scope had caught up

**Found by** the stored plan 61000215, whose power fell at 133% of the minute's limit.

**Cause.** A catch-up was dropped once its deadline looked reachable again, or its line came near the target. The rest was then shed at once.

**Fix.** One that has begun lasts until its line reaches the target. Mending only the first condition left 109%.

**Cost.** Past the fault budget, the target is met later. The fix has been tried on the stored plans, each under one seed.
