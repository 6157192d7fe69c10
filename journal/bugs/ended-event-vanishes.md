# An event that had just ended vanished from the list

**Found by.** An independent model tester of the page, in Chromium.

**How it showed.** With ten events asked for since, it left status as it closed.

**Cause.** Closed events were listed by when they were answered.

**Fix.** The ten that ended last are listed too.

**Test.** `tests/control/requests/test_listings.py`, `test_an_event_that_has_just_ended_is_listed_though_many_were_asked_since`.

**Cost.** None measured.
