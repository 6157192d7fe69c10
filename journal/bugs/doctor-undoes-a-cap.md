# `doctor` undid an event's cap

**Found by.** An independent model tester of the servers.

**How it showed.** It wrote 7,400 W back over 5,640 W, for half a second.

**Cause.** It restored whatever it had found.

**Fix.** It leaves a limit that is not the one it set. A BMC that shows a higher one is written to again, which tells an agent's cap
from a refusal.

**Test.** `tests/devices/test_slow_parts.py`, `test_a_probe_leaves_a_cap_that_was_set_meanwhile`.

**Cost.** None measured.
