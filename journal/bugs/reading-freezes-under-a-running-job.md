# A reading that froze under a running job bounded that job

**Found by.** Reading the fix for [the frozen BMC](frozen-reading-is-believed.md).

**How it showed.** A meter freezes while its job reads its input. No start or raise follows, so the agent has no reason to doubt it, and verdicts took 300 W for the job's upper bound.

**Cause.** A fresh reading always narrowed the envelope.

**Fix.** The leader does not narrow by a reading that is under the job's declared draw and has been the same for 30 s. The job then counts as declared, as it already did for shedding.

**Rejected.** Having the agent call such a meter failed. A BMC that reads in coarse steps can repeat itself under a steady job, and a whole fleet would then be blind, and offer nothing.

**Not found still.** A new leader needs 30 s of its own, and baselines go on using the low reading.

**Test.** `tests/control/fleet/test_frozen_readings.py`.

**Cost.** None on meters that move.
