# Cancelled jobs left no room for a silent server's slices

**Found by.** The simulator: seed 274, inside the fault budget. The stored plan of that number is from an older draw.

**How it showed.** Power rose by 2,221 W in a second, under a limit of 2,175 W, just after a cancelled job was let stop and another was shifted into its gap.

**Cause.** A server's agent had been killed, and it went on slicing with a pulse of 630 W. The book had a claim for that. But the turns of
stopping jobs were judged by the known slices alone: a ripple of 1,025 W, in a room of 1,436 W. With the silent pulse it was 1,610 W.
The true ripple was 2,205 W. I take the rest to be clock errors and the shifted job's doubled slices, and did not measure them apart.

**Fix.** What silent servers may add to the ripple comes off the room for stops. The steepest rise in the 20 s after the cancels is then 1,586 W.

**Test.** The plan, in `tests/control/ramp/test_silent_slices.py`. Three small test sites, with cut-off servers and cancels, did not reach the bug.

**Cost.** Such cancels wait longer. In this run the last took 52 s, where it took 7 s.

**Not tried.** Judging each stop and shift against every shape that the ripple may have would let more of them go. Shifts that are made for the ripple's own sake still go by the known slices alone.
