# Time that was lost in a failover did not count against a deadline

**Found by.** a model's reading of the manual

**How it showed.** An event with no `start` could be late by the grid's clock and read `kept`. So could a deeper target, and a limit with no `sent_at`.

**Cause.** The deadline ran from when a leader had the request.

**Fix.** Each copy says how long ago the first try was, in `Wattlease-Waited`. A span is sent and not a time, so the client's clock need not be right. The body stays the same, so a repeat is no conflict. A site and a fleet count from that try once 0.1 s has been lost.

**Test.** `tests/control/requests/test_lost_time.py`, and the last test in `tests/api/test_calls.py`.

**Cost.** A short event that a failover has delayed is now refused, where it was accepted late.
