# Cut off with its BMC, a server ran at full power for 42 s

**Found by.** An independent model tester of the servers.

**How it showed.** The job was paused after 42 s, and not 12.25.

**Cause.** A command that hangs had not yet failed, and no reading was taken for a cap that took.

**Fix.** [Failing safe](../failing-safe.md): a check with no reading counts against an unproven cap.

**Test.** `tests/agent/test_device_faults.py`, `test_a_fault_at_any_call_leaves_the_server_safe_and_it_recovers`.

**Cost.** A server with a working cap, no meter and no lease pauses its job.
