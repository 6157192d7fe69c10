# A move to a hall with no room kept its claim for ever

**Found by.** the simulator

**How it showed.** In seed 2003219 two free servers stayed empty beside a queue.

**Cause.** A gang took the servers just before the move, and the claim stood though it could never be met.

**Fix.** Servers are kept for a move only where they are enough, and a move does not count on servers whose placement is still being logged.

**Test.** The stored plan.

**Cost.** None measured.
