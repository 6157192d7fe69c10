# An allowance for another scheduler's starts

**Problem.** Each start ran the whole gate, and a hundred a second saturated a leader of 20,000 servers. The target was 0.3 cores, beside a booking.

**Measured first.** `bench/starts.py` asks, registers and ends jobs of 36 kinds with any time limit. At 100 a second the leader needed 23 cores' worth of time, on a machine so loaded that it took 0.16 at rest, against 0.10 on a quiet one. There were four causes:

1. Each start worked out two or three floors.
2. Each floor placed every grant of the last 12 s, with several passes over all servers for each. That is 1,200 grants.
3. The answer to each job's end made a new view, since the ledger had changed. So did the probe of the relays, 20 times a second.
4. The ledger and the leader each copied their list of grants for every grant, and the leader kept an array of all servers with each.

## Options

| option | outcome |
| --- | --- |
| Answer a round's starts together | Not built. An adapter waits for each answer before it asks again, so it would get five a second. |
| An allowance in watts, by class of job | Not built. A start's cost is no sum of watts: it can spoil a gang's throttle, outlast a job that a booking counts on, or change the cover for cut-off servers. That would be a second gate, to be kept equal to the first. |
| **Put a forecast of real starts to the one gate, and hand those out as permits** | Taken. It rests only on this: fewer, smaller or shorter starts do no more harm. A start with no permit is judged as before, so near the edge the answers are the gate's own. |
| Log the allowance, and no grant | Not built. Each grant is still an entry, so a successor knows just what was granted. |

A permit's time limit is rounded up to the longest that ends its job before the same commitments. To give each kind the longest limit that it had lately been granted would fail beside a deep booking, since that one is always about to become too long.

## Figures

In cores, for 100 starts a second with each job registered and ended. Rows on the loaded machine are single runs, and compare only roughly.

| after | loaded machine | quiet machine, three runs |
| --- | --- | --- |
| nothing | 23 | did not finish in 40 s |
| permits for one round; grants placed in one pass; no lists copied | 5.7, under the profiler | |
| the answer about a job uses the last view that has it; a longer permit serves a shorter job | 2.7 under the profiler | |
| no search for servers while only adopted jobs wait | 1.2 | |
| the probe of the relays uses the last view; a forecast of 3 s, not 2 | 0.88 | 0.44 to 0.65 |
| **permits last for a second** | 0.71 | **0.37 to 0.49** |

| on the quiet machine | before | after |
| --- | --- | --- |
| no starts | 0.09 to 0.13 | 0.10 to 0.11 |
| grants alone, 10 a second | 0.34 to 0.50 | |
| grants alone, 100 a second | | 0.18 to 0.27 |
| the same, beside the whole offer booked for after their time limits | | 0.17 to 0.27 |
| registered and ended too, 5 a second | 0.31 to 0.46 | 0.19 to 0.27 |
| the same, 100 a second, with no booking | | 0.30 to 0.41 |
| the same, beside the whole offer booked for after their time limits | | 0.42 to 0.49 |
| 10 a second, with the whole offer booked in 10 minutes | 0.50 to 0.67 | 0.44 to 0.53 |

**Once a round was the plan, and too often.** A floor with 1,500 grants in it takes about 12 ms, and a fresh view 8 more. A grant already stands for 10 s whatever the readings then show, so a permit of one second adds a tenth to that. Anything else that passes the gate voids it at once.

## What stands in the way

Grants meet the target. With registering and ending they miss it, and would with no booking at all. By a sampling profile of that run:

| | share |
| --- | --- |
| rounds, which lay the units out anew since jobs come and go in each | 40% |
| the log and its answers: three requests and five entries for each job | about 30% |
| status and the scheduler's heartbeat | 13% |
| asking for starts, the gate included | 11% |

So the next step is to take other schedulers' jobs out of the log, or to make the leader smaller than the site. At the edge of a booking each refusal still costs a whole gate. The leader remembers no refusal, because the adapters do.

`churn` starts its hundred jobs a second as wattlease's own, which already pass the gate in batches, so the allowance plays no part in it. On real processes it finished all 18,000 and kept an offer of 18.3 MW in 1 s before this work, and all 18,000 and 18.5 MW after it. The leader took 0.61 and 0.59 cores.
