# An enrolment token outlived a rotation, and fetched the new keys

**Found by.** a model tester, on real daemons

**How it showed.** After a whole rotation that left a stolen server out, a token from before it got that server's new keys.

**Cause.** A token holds the hash of the authority, but only `wattlease enrol` compared it. Any other client could skip that.

**Fix.** The controller compares it, before it asks the leader and again before it answers. The token must name the *newest* authority, since from a rotation's first step the answer holds the new keys too. The holder cannot change the hash, because the log knows the token by the hash of all of it.

Not chosen: having `keys rotate` revoke the tokens. A rotation by hand talks to no cluster, and a restore would undo it.

**Test.** `test_no_enrolment_token_gets_keys_that_are_newer_than_it` in `tests/api/test_access.py`.

**Cost.** A secret that was not made by `new_enrolment_token` no longer enrols. The list of tokens shows an ended one as open until it expires, since the log does not hold its authority.
