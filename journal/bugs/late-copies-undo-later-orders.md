# Late copies undid later orders

**Found by.** An independent model tester of the admitted limits.

**How it showed.** A late undrain put back a server that was drained for repair, a late revocation took a partner's new token, and a late
restart ran a failed job again.

**Cause.** These went to one controller at a time, but a copy stayed in the socket of one that froze after its probe.

**Fix.** [Calls](../calls.md): a call that changed nothing is logged too.

**Test.** `tests/control/requests/test_calls.py`, `drain`, `revoke_token`, `remove_member` and `needless_restart`.

**Cost.** See [calls](../calls.md).
