# A step of the calendars ended a firing early

**Found by** two model testers, on real daemons. After a step of 25 s, a hold of 40 s was released at 15 s.

**Cause.** The leader turned the firing's start into lease time afresh in each round, by the new calendar.

**Fix.** `CalendarClock.when_it_read` turns a past moment by the offset that was in force then. Every controller that ran through the step knows that, so it holds across a failover.

**Cost.** None.

**Test.** `tests/control/events/test_firing_and_calendars.py`.
