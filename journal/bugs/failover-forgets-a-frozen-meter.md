# A new leader believed a site meter that had been found frozen

**Found by.** An independent model tester of the servers.

**How it showed.** An event that had been refused was accepted after the failover.

**Cause.** Each controller's driver times a frozen value by itself, and followers do not read.

**Fix.** The last reading is handed on, and a successor ignores that value if the meter had been given up.

**Test.** `tests/control/metering/test_site_meter.py`, the last test.

**Cost.** None measured.
