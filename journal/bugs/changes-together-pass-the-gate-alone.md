# Moves and drains that came together each passed the gate alone

**Found by.** an independent model tester of events, and one of histories

**How it showed.** Five moves of five were let out of a booked hall where one should, and 16 drains of 16 where two should. Both bookings
were missed.

**Cause.** The schedule shows a move or a drain only once it is applied, and a snapshot was reused for 0.4 s after that.

**Fix.** While one is in the log and not applied, no event, change or preview is judged, and the leader's own round neither moves nor starts
a job. The next look is fresh. A round that was put off runs as soon as the entry is applied, so a flood of drains cannot starve parking.

**Test.** `tests/control/test_changes_together.py`.

**Cost.** One move or drain a commit. An event can wait for one commit.
