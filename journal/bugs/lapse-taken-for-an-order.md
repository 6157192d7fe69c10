# The simulator took a lapse for an order

**Found by** a run of `gentle` at 300 servers. It failed `footprint` 4.6 s after every controller was killed.

**Cause.** The check was wrong. An agent's lease ends a little sooner than the oracle's bound on it. A relay's message came between that end and the agent's timer, so the agent fell to its safe cap while it handled the message. The check held that fall against the leader. The rule for slices only changed the timing.

**Fix.** A lowering counts as ordered only if the agent's own lease, as its guard reads it, still ran when the message came.

**Test.** `tests/lab/backends/simulated/test_lapse_is_no_order.py`. The run now passes, with the same fingerprint. The product is unchanged.
