# `wattlease_events` stopped at 200

**Found by.** An independent model tester of the clients.

**How it showed.** 300 were booked.

**Cause.** It counted the events that status lists.

**Fix.** Status has `live_events`, counted over all.

**Test.** `tests/control/requests/test_listings.py`, `test_every_live_event_is_counted`.

**Cost.** None measured.
