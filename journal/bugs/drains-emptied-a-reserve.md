# Drains took away the load of a reserve

**Found** by a model tester, on real daemons, with no fault. A hall was drained, its jobs all left at once and came back at the ramp's pace, and a reserve of 130 kW gave 91.

**Cause.** To the gate, a move took no load away.

**Fix.** A move begins only if its job's load fits in what every near reserve can spare, less all that is leaving or has yet to come back. See [footprints](../footprints.md).

**Cost.** Beside a tight reserve a drain moves one job at a time, and a job that is larger than what is spare waits for the period's end.

**Test.** `test_drains_go_no_faster_than_a_reserve_can_spare_their_load`, in `tests/control/power/test_footprints.py`.

## What the first fix got wrong

A model tester then found three more on real daemons.

| what happened | cause | now |
| --- | --- | --- |
| A drop that was booked for tomorrow stopped today's drains | A move was held to the worst moment of all the reserve's periods | Only the time for which the job is away counts |
| A hall's limit stopped drains in another hall | What it held back was counted in its footprint, and again as away | It counts once |
| A reserve that was booked 2 s after the drains was oversold | The baseline still had the jobs that were leaving | Until the baseline has caught up, an offer counts only the jobs that stay |

Their tests are `test_a_job_moves_while_a_long_reserve_stands` and `test_a_reserve_that_is_booked_just_after_drains_is_not_sold_their_load`.
