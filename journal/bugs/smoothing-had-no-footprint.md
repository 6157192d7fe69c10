# Smoothing sank a booking, and emptied a reserve

**Found** by a model tester, on real daemons, with no fault. Jobs that swing were let start on their time limits. Smoothing capped them, so those limits never ran, and a booked limit was missed. In another run `smooth = true` was applied beside a reserve, which then gave too little.

**Cause.** Smoothing lowers power for no commitment, and admission knew nothing of it.

**Fix.** On a site that smooths, no time limit is counted on for a job that could ever be smoothed. Each reserve keeps room for all that smoothing could still take. A site change is judged with the present smoothing caps, so that it does not count them twice. See [footprints](../footprints.md).

**Cost.** Nothing without `smooth`. With it, those jobs wait beside a deep booking, and a reserve's offer is less by about half of the swings that are left.

**Also tried or weighed.** Going by declared swings would cost less. But the smoother goes by meters, and one more job narrows what all the others are allowed.

**Test.** `test_no_job_starts_on_a_time_limit_that_smoothing_could_stop`, and `test_no_smoothing_is_applied_that_would_take_a_reserves_load`, in `tests/control/power/test_footprints.py`.
