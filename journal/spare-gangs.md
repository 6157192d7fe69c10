# Spare gangs

**Problem.** Only jobs of one server can be [shifted into a gap](shifting-slices.md), so gangs were sliced only while there were enough of those.
The end of 12 small jobs then took a floor from 512 to 1,073 kW, under a booking that had been accepted. Admission, the plan and the ladder also each chose for themselves which gangs to leave out.

## Options

| option | result |
| --- | --- |
| Count on no job of one server, and slice only as many gangs as need no filling. | Worked out, not built. `rated` would offer about 10 MW where it offered 18. |
| Slice every gang when a target needs it, and change no offer. | Tried on 100 gangs of two, with the worst ten servers cut off. At the whole offer power beat at 1.2 to 1.5 times the ramp limit for all 22 s. |
| The same, with room in the floor to release gangs of the other phases. | Tried by booking less. At 90% and 85% of the offer the beat still passed the limit for 9 to 13 s. Releases are rises, and the beat has taken the ramp. |
| Shift gangs too. | Not built. A rank that misses the order would never run together with its peers, which can kill the job. |
| **Keep some gangs of every phase unsliced, and slice those that lie in a gap.** | Chosen. That is a fall, so it needs no room. In six runs with ten neighbours crashed, no rise after the first two periods passed 0.66 of the limit. With the spares kept but not sliced at once, three of those runs passed it for 9 to 18 s. |

## How many, and which

The first guess was just enough spares for their mean to match the gap, which is 11%. That is wrong: a gap has sharp edges, and spares that are spread thinly cannot match them.
They must lie nearly as densely as the servers that were cut off. `WorstGap.spare_share` has the sum. It gives 41% on `rated` with no job of one server, and never over a half.

By the pulse model, with 100 gangs of two, the share that ended up unsliced and the worst ripple after a cut was filled, over the ramp limit:

| spares | freshly placed | after each job was replaced about twice |
| --- | --- | --- |
| none | 0%, 1.77 | 0%, 1.91 |
| the newest gangs | 39%, 0.88 | 51%, 0.97 |
| **every so many, in the order of their phases** | 39%, 0.60 | 39%, 0.72 |

Gangs of 8 and of 64 gave 0.39 to 0.73. One mix gave 0.90 to 1.17, but its largest gangs were too large for placement to even them out. This is evidence, and no proof.

## What the floor keeps

The floor counts every gang as sliced, and adds a cover for the spares. It names no gang, so it moves smoothly, and the plan and the ladder can always reach it.

| floor for | its cover | on `rated` |
| --- | --- | --- |
| a booking, a standing limit, or any deadline from 4.4 s | the spares with no job of one server left, less what those jobs' slices draw | 2.2 MW at 10 s, where 19.3 MW are still offered. 3.5 MW for a standing limit of 1 s |
| a sooner deadline | the same, less what caps go on to give by 4.4 s | the offer for 1 s is 17.8 MW, where it was 18.0. Without this step it was 14.45 MW |
| a reserve | only the spares that are needed now | nothing. A reserve owes a drop, so room kept today would leave with the jobs |

On 200 servers with 94 gangs of two, a model tester measured the offer for 10 s at 708 kW, where it had been 838. A site of gangs alone is offered more than before.

## Still open

- If all the gangs of one phase end, no spare is left there. The floor then rises, the target is kept, and the ramp limit is not: 216% with 12 of 106 jobs gone at the whole offer, and 233% before this change.
  Sites of gangs alone were hardly sliced before, so they are newly open to this, and to the first beats of a cut. With 10, 20 or 30 random gangs gone, rises stayed at 0.62 of the limit. See `tests/known/test_gangs_of_one_phase_end.py`.
- A firing that comes after the one-server jobs have ended slices spares if its drop needs them. A cut may then leave a gap that only releases can fill.
