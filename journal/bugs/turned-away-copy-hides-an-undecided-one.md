# A 401 or 429 said that nothing had changed, beside an undecided copy

**Found by.** Reading the client, while fixing late copies.

**How it showed.** A try got no answer, and the next was rate limited or its token had been revoked. The error had `undecided` false.

**Cause.** Those answers never reach the log, so they speak of one copy alone.

**Fix.** The client keeps the doubt of any earlier try.

**Test.** `tests/client/test_failover.py`, `test_a_change_stays_undecided_when_only_a_later_copy_is_turned_away`.

**Cost.** None measured.
