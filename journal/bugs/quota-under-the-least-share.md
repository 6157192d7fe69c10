# A quota left a job less than its least share

**Found by.** A model tester, on real daemons and real jobs.

**How it showed.** A job with a helper process kept 1.25 cores busy. It stated a least share of 50%, and ran at about 40%.

**Cause.** The first count of its cores was rounded to 1, and a count rose only on growth of 30%.

**Fix.** A count is never rounded down by more than its doubt, and a fraction gets 5% on top, since ticks make timings low. Smaller growth is followed by the mean of three timings. Rounding up was not chosen: it would leave this job 80% of its speed at a share of a half, and the site would miss what it had promised.

**Test.** `tests/runner/test_core_counts.py`.

**Left.** A job that is under 5% over a whole number of cores still counts as that number. With ticks of 4 ms, that cannot be told from noise.
