# After an outage of the adapter, a Slurm job was lent a booking twice

**Found by.** Drawn stories of bookings and outages: 6 of 1,500.

**How it showed.** A job kept more minutes than the schedule allows for, and so could run into a later booking. An adapter that came back
during a second event lent the whole day between the two.

**Cause.** A loan is one span from its beginning. For time that it had not watched, the adapter took all of that span as lost, including
minutes that were lent for a booking still to come.

**Fix.** Status lists the events that are over. Unwatched time counts as lost if it lay in one of those or the five minutes after it, and
otherwise only up to the minutes that no event accounts for. The loan's beginning is moved up by the rest, and `first=` in the note keeps
the true one, so that working it out again gives the same answer. A loan that began outside any event is left as it is.

**Test.** `tests/adapters/slurm/test_loan_stories.py`, `test_the_day_between_two_events_is_not_lent`.

**Cost.** 0.3.0's adapter leaves `,first=…` in the comment when it settles such a loan.

**Tried.** Subtracting the booking's share alone takes a job's time if that booking was accepted as the adapter died, and so never lent.
Moving the beginning with no `first=` lost the first event's minutes when another was booked. The fake cluster forgot a cancelled event that
had begun, which the real log does not; it now keeps it.
