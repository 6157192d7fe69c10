# A gap that began as a window ended made it `unknown`

**Found by.** an independent model tester of suspects

**How it showed.** A failover a second after a cancel left 0.03 s `unread`.

**Cause.** The sample before the gap reached past the end into the ramp, and had to be under the limit though it was not weighed.

**Fix.** Such a sample is no reason to doubt the gap.

**Test.** "a gap after a sample that holds the ramp" in `tests/control/metering/test_judge.py`.

**Cost.** None measured.
