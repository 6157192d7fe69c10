# A quota left a job less than its least share

**Found by.** A model tester, on real daemons and real jobs.

**How it showed.** A job with a helper process kept 1.25 cores busy. It stated a least share of 50%, and ran at about 40%.

**Cause.** The first count of its cores was rounded to 1, and a count rose only on growth of 30%.

**Fix.** A count is never rounded down by more than its doubt, and a fraction gets 5% on top, since ticks make timings low. Smaller growth is followed by the mean of three timings. At first that mean was rounded to a near whole number too, which once left 9.5 cores at 9. Rounding up was not chosen: it would leave this job 80% of its speed at a share of a half, and the site would miss what it had promised.

**Test.** `tests/runner/test_core_counts.py`.

**Left.** A count that is under 5% low is not raised. With ticks of 4 ms, that cannot be told from noise.
