# After a restore, silent stores counted as witnesses

**Found by** a model's reading of the first fix, and kept as an expected failure.

**How it showed.** With no store answering for 5 s, revoked tokens were served, and events were accepted on an inventory that nobody had checked. In format 5 a revoked token could also fire a reserve.

**Cause.** `knows_former_inventory` took a store that was gone, or empty, for one that had nothing to say. It had to, since the operator needs a token to mend anything.

**Fix.** It needs most stores, or all of them with one that is not empty, or the operator's `declare-dead` of each empty one.
The way in is a token that is new in the restored controller's file. The command puts that file's hashes in doubt, and so does the log with any other controller's, so a later one is known to be new. No clock is involved.
In format 5, which lists no doubts, a call on a reserve goes to the leader during the roll call.

**Cost.** With most stores down after a restore, the grid's tokens get `unavailable` and no event is accepted. A site of two stores needs both.

**Left.** Format 5 cannot tell a new token from an old one, so with every store empty it serves all, or nobody could give the stores up. A revocation that no store heard is lost. To wait for the stores before answering it would leave a stolen token working while they are down.

**Test.** `tests/control/jobs/test_restored_tokens.py`, and in `test_restored_promises.py`: `test_nothing_is_promised_while_no_store_has_shown_its_inventory` and `test_a_token_in_doubt_fires_no_reserve`.
