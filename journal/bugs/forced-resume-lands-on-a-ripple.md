# A resume that was over the whole budget landed on a wide ripple

**Found by.** The simulator (seed 274).

**How it showed.** In a window, on a small site with a tight limit and worse hardware than rated, power rose 4% too fast.

**Cause.** The slices' ripple was 96% of the limit, so the ramp's budget was at its floor. One server's resume is over that budget, and is let through
whenever nothing else is booked, or the job would never run. It came as the ripple rose.

**Fix.** None yet. It could wait for its own slice, as the releases that [fill gaps](ended-jobs-leave-slices-beating.md) do. That changes the course of every run with slices, and has not been tried.

**Test.** Plan 274 in `tests/known/test_open_plans.py`, and the same seed in `test_runs.py`. Both are expected failures.
