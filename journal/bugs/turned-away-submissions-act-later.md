# A job, an event and a token that were turned away were created later

**Found by.** An independent model tester of the admitted limits.

**How it showed.** Each got a 400 or 409 while a copy lay in a frozen controller. After a site change and a revocation the copies were
valid, and a rejected secret became an operator's token.

**Cause.** An error used up no id.

**Fix.** [Calls](../calls.md): errors that rest on state are logged.

**Test.** `tests/control/requests/test_calls.py`, the `turned_away_*` stories.

**Cost.** See [calls](../calls.md).
