# A sliced job stalled for 3.86 s when both slicers were killed

**Found by.** reading the manual's caveats, and then a model tester

**How it showed.** Two of six kills stopped the job for more than the promised 2 s.

**Cause.** Nothing could thaw it until a daemon had noticed, and a new slicer had started.

**Fix.** At the start of each slice the keeper looks for the slicers, and thaws the job if there is none.

**Test.** `test_a_stall_ends_with_no_daemon_though_both_slicers_die_in_it` in `tests/runner/test_slices.py`.

**Cost.** The job then runs, at its lowest cap, until a slicer is back, as it always has if they die in a slice.
