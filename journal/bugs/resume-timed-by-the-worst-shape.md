# A resume was timed by a shape under which no moment was safe

**Found by.** The simulator: `--standing-limits`, seed 519852079.

**How it showed.** Two servers had sliced their own jobs with no lease, on a site whose limit had no room for slices. One was resumed just before the other's slice, and power rose at 116% of the limit.

**Cause.** A resume that fits at no moment goes at the best one, judged by the worst of the ripple's possible shapes. The job's stop was not yet measured, so one shape had it late.
That shape gave 11.7 to 12.5 kW at every moment, and so decided. The other four gave 7.1 kW during the job's own slice, and 11.6 kW at the moment that was taken.

**Fix.** If the worst shape passes the limit at every moment, the moment is chosen by the mean of all shapes.

**Test.** The stored plan 519852079. It was not played under other seeds.

**Cost.** In that run the resume came 1 s later.
