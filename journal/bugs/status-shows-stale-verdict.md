# Status said `pending` after the verdict was given

**Found by.** an independent model tester of histories

**How it showed.** For up to 0.1 s, in 5 verdicts of 8.

**Cause.** A trace's entry did not count as news for the cached status.

**Fix.** It does.

**Test.** `test_status_shows_a_verdict_as_soon_as_the_event_does`.

**Cost.** None measured.
