# A gang that could never be launched stopped a job that fitted

**Found by.** A fleet's test, which expected the gang to be queued.

**How it showed.** A site of five servers ran one job at 11.1 kW, under a limit of 12 kW. A gang of four was submitted. The job was frozen, the gang stayed "starting", and the site did no work, at 5.75 kW.

**Cause.** The limit could bear the gang's floor, so it was placed. But a launch is never throttled, and four servers under their lowest caps draw 18.6 kW. The aim was still lowered to keep cover for that launch's caps, and the only job that ran paid for it.

**Fix.** No cover is kept for a launch that would not fit with every other server at rest. A new job of that kind stays queued while the limit is in force.

**Test.** `tests/control/jobs/test_launches_that_cannot_fit.py`.

**Left.** Cover is still kept for a gang that could fit, but that the plan holds back for worthier jobs. Launching under a throttle would mend both.
