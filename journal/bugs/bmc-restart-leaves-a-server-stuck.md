# A healthy server stayed `stuck` after its BMC restarted

**Found by.** An independent model tester of the servers.

**How it showed.** 100 s after the BMCs were back, the offer was still 0 W.

**Cause.** Failed commands were counted as caps that did not take, which only a reading pinned to the cap clears.

**Fix.** [Failing safe](../failing-safe.md): they are two counts.

**Test.** `tests/agent/test_device_faults.py`, `test_a_server_is_not_stuck_once_its_bmc_is_back`.

**Cost.** None measured.
