# Jobs blamed an event that held nothing back

**Found by.** An independent model tester of the page, in Chromium.

**How it showed.** Beside a deep site event, a slight hall event was named in every job's reason, and its report was charged with them.

**Cause.** The lowest target in watts was taken to bind, and a hall's is always lower than the site's. Costs went to a hall's event first.

**Fix.** The reason names the event that is closest to its target. A hall's event pays first only while the hall is within a tenth of its
target.

**Test.** `tests/control/requests/test_listings.py`, `test_a_halls_event_that_holds_nothing_back_is_neither_blamed_nor_charged`.

**Cost.** None measured.
