# A failover dropped jobs' costs from the report

**Found by.** An independent model tester of the admitted limits.

**How it showed.** Jobs were stopped for 525 s, and the report charged 239.

**Cause.** Costs are logged every 20 s, and the rest was in the dead leader's memory.

**Fix.** The log says how far the costs reach, and the next leader charges the gap at the speeds that it finds. That is an estimate, exact
in a steady hold. Logging them every 4 s would be five times the bytes, and would still lose the outage.

**Test.** `tests/control/requests/test_listings.py`, `test_a_failover_drops_no_costs`.

**Cost.** None measured.
