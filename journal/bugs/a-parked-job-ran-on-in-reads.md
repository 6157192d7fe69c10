# A parked job ran on in what reads were shown

**Found by.** a test of the page on a real cluster, in about one run of five

**How it showed.** About 2.5 s after 0.2 MW in 80 s was accepted on `small`, status called the event at risk for a second. Power was never in danger.

**Cause.** A read gets the last round's readings, with the ledger as it is now. A job's stop can be proved, logged and applied between two rounds.
The ledger then had no job on its servers, while their old readings still said that one ran. That is load of no known job, which can be neither
paused nor parked, so the floor rose by up to 25 kW until the next round. Status keeps its forecast for a second. Offers and previews dipped in the same way.

**Fix.** A view for reads leaves out the ranks of servers that the ledger has freed since the round. The ledger frees a server only on a newer report.

**Test.** `tests/control/servers/test_views_between_rounds.py` looks at every view that a read could get. Before the fix, ending 5 jobs of 20 raised the floor from 28 to 44 kW.

**Tried.** Logging the floor in every round showed nothing, in two real runs and nine simulated ones, because rounds were never wrong. That is also why the simulator
seemed not to have the bug. Giving reads the newest readings was rejected unbuilt: a read would cost a look at the site after every digest.
