# A backstop cap made stuck servers look mended

**Found by.** The readback's test, with half of the servers stuck since they booted (seed 9).

**How it showed.** The leader knew all 30 stuck servers at acceptance. Four seconds later it knew 6, counted on the rest, and the window opened 5.6% over.

**Cause.** In an event, a server that is not needed gets a backstop: a cap at what its job wants. A stuck server then sits exactly at its cap, which both
the agent and the leader took for a cap that works. It took a wanted draw a few watts over the backstop, so a change of timing was enough to show it.

**Fix.** A cap shows that caps work only if it is under the draw by more than a meter's error. The agent takes that draw from the last failure, and the leader from the job's want.

**Tried first.** I blamed the minute after which one failure is forgotten, and kept failures for as long as a limit held. The run did not change by a watt.
It would also have let ignored commands pile up through a long event, so it was taken out.
Giving stuck servers no backstop passed the seed, but the first step of a raise after each event cleared them just the same.

**Test.** `test_stuck_servers_are_not_cleared_by_a_cap_at_what_their_jobs_want`, and seed 9, in `tests/control/power/test_readback.py`.

**Cost.** None measured.
