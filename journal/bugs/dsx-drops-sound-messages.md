# The DSX adapter dropped sound messages for bounds of its own

**Found by.** a model tester, on real daemons

**How it showed.** A day of targets for two halls was refused whole. Of 145 messages with one time, the last 45 were ignored. So was a booking that had been delayed behind 100 others. Each time the site ran over its target.

**Cause.** A feed's bound of 500 targets was also put on the message. The adapter remembers 100 ids, and ignored any message that was no newer than the oldest of them, since it might be a repeat.

**Fix.** The bound is each feed's. A message that is too old to be known by its id is still laid over the schedule, and only loses ties. A repeat then changes nothing, because the newest message rules each moment anyway. Ids with the oldest time are kept together, up to 500.

**Test.** The tests of a day of targets, of a burst and of a delayed message, in `tests/adapters/dsx/test_adapter.py`.

**Cost.** In a burst of over 500 messages with one time, a repeat of one of the first can still win a tie.
