# A rise that was over the whole budget landed on the slices' ripple, and a wide swing was launched into it

**Found by.** The simulator: plans 274 and 2000358

**How it showed.** On small sites with a tight limit, power rose 4% and 0.4% too fast.

**Cause.** The budget never falls to nothing, since slices end only by resumes. A resume that did not fit went as soon as nothing else was
booked, wherever in the period that was. In 2000358 a gang that swings by 80% of the limit, below its lowest cap, was launched just after
the event, ahead of nine jobs that were still sliced. Only the raising of such a gang's caps waited for slices to end.

**Fix.** `power/beside_slices.py`. A rise on a clear ramp is forecast against the ripple for each slot of the period, and waits for one in
which it fits, or else for the best quarter second. The launch or resume of a gang with a wide swing waits while the ripple has no room
beside it, unless a promise to park needs it.

**Test.** Both plans, in `tests/lab/backends/simulated/test_stored.py`.

**Cost.** Up to 2.2 s for each resume that does not fit beside the ripple. None where it fits.

**Tried.** Timing alone did not mend 2000358: a resume and the next job's slice always share a second, and the swing left room for only one.

**Again.** After other changes 274 failed anew, by 12%, with calendars ten times worse than rated. A server whose agent died in a failover went on slicing, and the new leader took it to be running.
A boot then shared a second with a ripple that was 60% wider than it thought. The budget now counts the slices of such servers where they would take the ripple past its room.
Counting them always would be simpler, but changes the course of every run with a failover and a cut, and there was no time to judge those again.
