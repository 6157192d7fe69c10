# An idle server's meter outage went into the baseline at its peak

**Found by.** An independent model tester of the servers.

**How it showed.** One BMC of six answered 503 for 20 s. A drop of 1,000 W was accepted on a baseline of 8,497 W, for a true 7,300. When the
meter came back that counted as the drop, so nothing was shed, and the verdict was `kept`.

**Cause.** The fix for [a failed meter](failed-meter-counts-as-nothing.md) put such a server at its peak in the best guess as well as in the
bounds.

**Fix.** With no reading and no job, the best guess is idle. The bounds are as they were.

**Test.** `tests/control/jobs/test_switch_faults.py`, `test_but_it_is_not_taken_to_draw_that_in_a_baseline`.

**Cost.** If other load runs there, status and the baseline are too low by that much, and a drop sheds more than it needs to.
