# A swinging job hid a stuck cap for ever

**Found by.** An independent model tester of the servers.

**How it showed.** With no lease, the mean was 1,100 W against a safe cap of 930.

**Cause.** One low reading cleared the failures.

**Fix.** A reading pinned to the cap clears them, or a minute with no failure.

**Test.** `tests/agent/test_device_faults.py`, `test_a_swinging_job_does_not_hide_a_stuck_cap`.

**Cost.** None measured.
