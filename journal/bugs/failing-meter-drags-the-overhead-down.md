# A failing site meter dragged the overhead down before it was contradicted

**Found by.** the work on reserves, whose fix is carried over

**How it showed.** A simulated event was missed by 80%.

**Cause.** The first bad readings passed for a moving load.

**Fix.** A contradiction puts back the highest overhead of the last ten believed seconds.

**Test.** `test_a_meter_that_sinks_until_it_is_contradicted_leaves_the_overhead_as_it_was`.

**Cost.** None measured.
