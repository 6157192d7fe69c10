# Caps that were slower than rated sank every short deadline

**Found by.** The simulator, on hardware that is worse than its ratings.

**How it showed.** Caps took 5 s, and were rated at 2. An event with a deadline of 3 or 4 s was accepted and missed, and so was every later one.

**Cause.** Nothing measured how fast caps are. A slow one looked like one that had failed, and was forgiven once it had settled.

**Fix, in part.** The leader times each large fall under a cap, by the first reading that shows it under way. If even the quicker quarter of a server type's last 64 falls took a quarter
longer than rated, their median replaces the rating in offers, shedding and the envelope. Followers hear of it with the baselines. It is not logged, so it is lost if all controllers stop.

**Tried.** The first reading after half of the rated time, moved or not: a cap starts from above the job's draw, so 8 s read as 4.9. Dropping a fall when its cap was trimmed: slow caps are nearly always trimmed, so 8 s gave no sample.

**Still open: the first event.** Only a fall shows a cap's speed. A raise does not, since a job may be rising as slowly by itself. Capping jobs outside events to find out would slow the jobs that may not be paused, which are the ones
that need it. `wattlease calibrate` measures it before any event.

**Test.** `tests/control/metering/test_cap_speeds.py`. The first event is an expected failure in `tests/known/test_thin_cover.py`.

**Cost.** None on rated hardware. One slow server type lowers the short-deadline offer of all.
