# Silent BMCs kept healthy servers off

**Found by.** An independent model tester of the servers.

**How it showed.** With 130 silent, a server was still off 120 s after an event.

**Cause.** Power-ons and reads shared 32 turns.

**Fix.** Power-ons, reads, and reads of switches that last failed each have their own turns, and the last take only 64 of the leader's 200
reads.

**Test.** `tests/devices/test_slow_parts.py`, `test_a_power_on_waits_for_no_silent_switch`.

**Cost.** Up to 128 threads in a controller.
