# Progress in a tiny unit lapsed the lease every 10 s

**Found by.** An independent model tester of the servers.

**How it showed.** Four lapses in 45 s.

**Cause.** The relay drops a report with an absurd number, and the speed had no bound.

**Fix.** The agent reports such a speed as unknown.

**Test.** `tests/agent/test_device_faults.py`, `test_progress_in_a_tiny_unit_is_no_speed`.

**Cost.** None measured.
