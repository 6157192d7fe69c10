# One noisy reading cleared a cap that was stuck

**Found by.** The simulator: plan 905444

**How it showed.** A server drew 1% over its bound, with the cover for its cap gone.

**Cause.** The cap was 6% under the job's draw. One reading was 3.6% low, which was near enough to the cap to count as proof that it worked.

**Fix.** Where a reading is within twice the meter's error of the job's own draw, it takes a second one.

**Test.** The plan, in `tests/lab/backends/simulated/test_stored.py`.

**Cost.** Such a cap counts as failing for a second longer.
