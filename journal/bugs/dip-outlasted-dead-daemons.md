# A dip lasted for good once both daemons had gone

**Found by.** A model tester, on real daemons and real jobs.

**How it showed.** The agent and the guard were stopped during a dip, and the job stayed at 12% of its speed.

**Cause.** Only those two brought a share back. The slicers kept whatever was in the share file.

**Fix.** The file now says when a dip began, and whoever reads it gets a share that returns between 4 and 7.5 s after that. No slicer writes the file, since its write could land on a daemon's newer one. A single step at 6 s was not chosen: all dips together may be 1.75 times what the ramp limit allows in a second. On a server with GPUs, a daemon that is told to stop first ends the dip in seven steps.

**Test.** `test_a_dip_ends_with_both_daemons_dead`, `test_a_dip_that_nobody_ends_returns_by_degrees_and_leaves_a_fifth_of_any_20_s`, and `test_a_daemon_that_is_told_to_stop_first_ends_a_dip_of_the_gpus_clocks`.

**Left.** GPUs' clocks stay in the dip if both daemons are killed.
