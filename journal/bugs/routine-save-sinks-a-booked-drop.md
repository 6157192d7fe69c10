# The leader's own routine save sank a booked drop

**Found by.** an independent model tester of events, on real daemons

**How it showed.** A gang that idles while it saves was told to 13 s before a booked start. The load was 21 kW lower for it, and the drop was missed.

**Cause.** Routine saves waited only once an event had begun.

**Fix.** They wait in the minute before a booked drop starts too, as the measuring of stops does.

**Test.** `tests/control/jobs/test_saves_before_a_drop.py`.

**Cost.** Such a save is up to one period late. One that is a period late already, that an operator asks for, or that takes over 50 s can still lower the load.

**Still open.** Another independent model tester showed that the wait can do harm. A save with a period of 45 s fell due 57 s before the start, waited its one period, and began 12 s before it.
That drop was missed, and had been kept before this fix. The fix stays, since the old miss took any period, and this one takes a period under a minute or a save that is already late.
The wait should end at the start, not after a period. `tests/known/test_routine_saves.py`.
