# Lost slices broke the ramp limit (K20)

**Found by** sweeps of the simulator and by model testers, at up to 2.5 times the limit on real daemons. The manual had been weakened to excuse it for 4.4 s.

**Cause.** Sliced jobs take turns. When servers of one phase crash, miss their pause or lose their jobs, the others beat, and no leader hears of that before it shows.

**Fix.** Only the server types whose worst gap fits are sliced, and ripple, probes and raises leave that gap free. [worst-gap.md](../worst-gap.md) has the rule, its cost and what is left.

**Tests.** `tests/control/ramp/test_worst_gap.py`, in which the simulator excuses no gap, `test_by_default_all_the_gangs_of_one_phase_may_end_before_a_deep_booking`, and `tests/config/test_slice_gap_key.py`.
The two expected failures in `tests/known` are the same cases on a site that states `slice_gap_mw = "any"`.
