# A lost GPU and a slow driver left the healthy GPUs uncapped

**Found by.** An independent model tester of the servers.

**How it showed.** They were capped after 20 to 30 s.

**Cause.** Every failed reading started the driver again, and no cap can be set meanwhile.

**Fix.** A slow driver is started again only after 20 times as long as it took.

**Test.** `tests/devices/test_slow_parts.py`.

**Cost.** A driver that takes 3 s to start is found to be back within a minute.
