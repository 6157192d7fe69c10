# A repeat of a change that was made could be told of a conflict

**Found by.** A model that reviewed the rule for late copies.

**How it showed.** A token was created and revoked, or a site change was followed by another. A repeat of the first request got 409, though
it had been carried out. The page said "Not amended" when an amendment was tried again after a lost answer, and someone else had amended the
event meanwhile.

**Cause.** The first two were answered from the state as it then stood. The page gave each try a new call id.

**Fix.** A repeat of a token's creation is answered as the first copy was, and the token stays revoked. The log keeps the attempts behind
the inventory's last 100 revisions. The page keeps an amendment's call id until it has an answer.

**Test.** `tests/control/requests/test_calls.py` and `tests/web/test_edges.py`.

**Cost.** Two fields in format 4, of about 100 bytes for each site change. A repeat of a site change does not list its changes again.
