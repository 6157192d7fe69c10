# Status said `holding` of an event that had read `ended`

**Found by.** An independent model tester of events, which traced an earlier sighting.

**How it showed.** With no fault, a read of an event said `ended`, and a later status said `holding`, for up to 0.1 s.

**Cause.** Status is reused for 0.1 s unless the log has news. A window opens and ends with no entry.

**Fix.** It is also made again when the state of any event that is near has changed.

**Test.** `tests/control/requests/test_listings.py`.

**Cost.** Each status read works out the states of the events that are near. That was not measured.
