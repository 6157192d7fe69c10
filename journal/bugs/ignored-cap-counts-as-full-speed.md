# A server that had once ignored a cap counted as running at full speed

**Found by.** The reports' test against the plant (`calm`, seed 3).

**How it showed.** A recovery of 4.05 s was reported as 3.59 s.

**Cause.** A cap that has failed is held against its server until it is seen to work, which is right for a bound. The estimate of jobs' speeds used the same
mark, so jobs that were resumed under a working lowest cap counted as not slowed. That is 0.3% of the site's work, at the flat end of a recovery.

**Fix.** For speeds, a cap has failed only while its agent says so or its reading is over it.

**Test.** `test_the_figures_are_the_plants[calm-3]`, in `tests/control/metering/test_reports.py`.

**Cost.** None.
