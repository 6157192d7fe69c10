# One wrong calendar could lead after a restart

**Found by.** An independent model tester of the core under load.

**How it showed.** With one controller an hour slow and all three restarted, an event due in 2 s was judged as an hour away, and accepted.
Power was 2.3 times the target.

**Cause.** The cluster's calendar starts from the machine's own, and an election is quicker than the first exchange of samples.

**Fix.** An elected controller takes office only once a majority of calendars agree with its own estimate. If none does, it waits 2 s from
the first peer's sample, so that two members who disagree still serve.

**Test.** `tests/control/test_calendars.py`.

**Cost.** Up to half a second more after a restart of all controllers.
