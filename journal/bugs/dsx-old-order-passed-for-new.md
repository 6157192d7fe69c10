# An old signed DSX order passed for a new one

**Found by.** a model's reading of the manual

**How it showed.** Whoever could publish on a sender's topic could put an old signature under a new id and time, and so lift a limit.

**Cause.** The protocol signs neither.

**Fix.** The adapter keeps the start of each signature, which is the half of an ES256 one that a stranger cannot change. By default, a message that reuses an ES256 signature may lower a limit and may not raise one. `reused_signatures = "refuse"` refuses it altogether.

**Test.** `test_an_old_order_under_a_new_id_and_time` in `tests/adapters/dsx/test_lasting_orders.py`.

**Cost.** One small write for each message. A sender whose ES256 is deterministic needs `"obey"`, or its second lift is refused.

**What is left.** To refuse every reuse by default would drop the honest orders of a sender that signs the same data alike, as all RS256 senders do. Their second "60 MW from now" and a replay of the first are the same bytes, so no adapter can tell them apart. [A later change](../dsx-replays.md) made `lower` the default for RS256 too.
