# Nothing is learned from a sag

**Problem.** In a voltage dip the whole load falls for under a second. I gave the plant such a *sag*, to a fifth of each server's draw over idle, and compared 30 s with and without it.

| | 0.4 s | 0.9 s | now |
| --- | --- | --- | --- |
| orders in a window | unchanged | unchanged | unchanged |
| the baseline, for 10 s | 2.8% low | 6.1% low | within 0.5% |
| the offer during an event that caps, from 117 kW | 111 kW, for good | 84 kW, for good | within 2% |
| a smoothed job's cap | 22% lower, for 30 s | the same | unchanged |

One low reading looked like a job that no cap holds back. Its figure in the table of loads fell, and no reading under a cap could raise it again. The smoother took the same readings for a new trough.

| option | why not |
| --- | --- |
| Agents hold back a low reading until the next confirms it | Every true fall would be seen a second late, in bounds and baselines too |
| Learn from the higher of each server's last two readings | It hides the trough of any swing whose period is under 4 s |
| Cut short notches out of the site's power | A gang's checkpoint on a small site has the same shape, and is real energy |
| **Notice that servers of several jobs have fallen together, with no order, and wait 2.5 s** | chosen. One flag serves the table, the smoother and the baseline |

The first three were reasoned, and not built. The seconds are taken out of baselines only once the readings are back, so a fall that lasts counts from its start.

**Wrong guess.** My first test was only that readings are far under their jobs' troughs. It saw a sag in 10 of 56 random runs, none of which had one: servers that had yet to follow a raise, failed caps, and a new leader's first look. A reading must now also have fallen since the last look. I replayed nine of those runs, and none sees a sag.

**Limits.** A site with one job, or under three running servers, never sees a sag. A second sag within 30 s is learned from, because a swing must not be ignored for ever.
