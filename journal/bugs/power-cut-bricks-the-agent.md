# After a power cut, agent and guard exited at every start

**Found by.** An independent model tester of the servers.

**How it showed.** `orders.json` was empty, or a record was full of NULs.

**Cause.** Both were decoded with no allowance for what a crash leaves.

**Fix.** Unreadable orders are no orders, and such a record is no record. A read-only disk no longer keeps the agent from starting either.

**Test.** `tests/runner/test_bad_disks.py`.

**Cost.** None measured.
