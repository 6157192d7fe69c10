# Relays that restarted with no leader fired nothing

**Found by** a model's reading of the manual. In the simulator, a booking of 62 kW then ran at 93.

**Cause.** The arming was only in the relays' memory.

**Fix.** A relay writes each arming to a file, on a thread, and takes it up when it starts. It gives that one term 0, so that any leader's replaces it. Its orders are those of [a relay with no leader](unled-relay-fires-every-rung.md), so a stale file lowers no server whose other relay knows better.

**Cost.** One small write about every second while a reserve stands. The file is dated by the calendar, so a clock that steps during the restart moves its timers.

**Test.** The last two tests of `tests/control/events/test_unled_relays.py`, and `tests/daemons/test_arming_file.py`.
