# A reading that froze under a running job bounded that job

**Found by.** Reading the fix for [the frozen BMC](frozen-reading-is-believed.md).

**How it showed.** A meter freezes while its job reads its input. No start or raise follows, so the agent has no reason to doubt it, and verdicts took 300 W for the job's upper bound.

**Cause.** A fresh reading always narrowed the envelope.

**Fix.** The leader does not narrow by a reading that is under the job's declared draw and has been the same for 30 s. The job then counts as declared, as it already did for shedding.

**Rejected.** Having the agent call such a meter failed. A BMC that reads in coarse steps can repeat itself under a steady job, and a whole fleet would then be blind, and offer nothing.

**A fault in the first fix.** It took such a server for unmetered, so the best guess fell back on the declared draw too. An independent model tester gave it meters that read in steps of 10 W:
the baseline went from 33 to 52 kW, and a short drop read `kept`. The doubt now widens only the bounds.

**Not found still.** A new leader needs 30 s of its own, and baselines go on using the low reading.

**Test.** `tests/control/fleet/test_frozen_readings.py`.

**Cost.** None on meters that move.
