# From an inventory to a statement, by the manual alone

The question was whether the manual is enough. A model that had read no source installed the wheel outside the clone, and wrote its own site of 48 servers, four weeks of `sacct`
output, a `high-5-of-10` contract and a meter file. It ran 104 daemons on loopback, with simulated devices and 44 jobs, on two cores of a busy machine.

| step | result |
| --- | --- |
| `plan`, from `--help` alone | a median of 194 kW in 10 s, for its made-up history |
| shadow mode's figure, and the real offer later, in 10 s | 200.4 kW, and 200.4 kW |
| 20 kW on a rack, and 30 kW on a hall | both `kept` |
| 150 kW on the site, which needs slices | **`unknown`** |
| the statement | Its like days, ratio, baselines and money were those worked out apart from the manual |

## A meter that is quicker than rated

The offer said that stops were 1.6 s late, though a simulated device stops at once. That is the period of 2.2 s, less the rated lag and fall, which gave the cause away.
An agent watches for a period plus the rated lag. A meter with no lag shows two falls in that time, and noise decided which gap was the lower, and so which fall was timed.
The simulator's troubles only ever made meters slower than rated, so it could not find this.

| option | |
| --- | --- |
| look for the gap in the first period only | It would cut off a real late fall behind a slow meter. Not built |
| always take the first fall | Behind a slow meter, that can be of the slice before. Not built |
| take a period off, if the earlier fall came after the stop and the slice is too narrow for the later one | Chosen. The lag is still never less than the overrun, so a queue cannot hide |

The `unknown` had a second cause. The leader corrects each sliced reading for its place in the period, by the rated lag. The device had none, so the correction added scatter. It now shows slices as rated.

| one run each | before | with both changes |
| --- | --- | --- |
| the latest stop, s | 1.60 | 0.06 |
| offer in 1 s, kW; shadow mode had said 180.1 | 124.6 | 179.6 |
| worst sample against the target of 163 kW | 11.0 kW over | 4.7 kW under |
| verdict | `unknown` | `kept` |

The changes were not run apart on the cluster. The first alone is shown by `tests/model/test_stop_curves.py`, and the second alone would probably have given the whole table.

A real meter whose lag is far from its rating scattered the samples in the same way. The agent now times the *beginning* of a slice while it measures a stop, since no queue of work can delay that,
and moves the time that it reports with each reading by the difference. To log the lag with the job would outlast an agent's restart. But the lag belongs to the server, and the agent needs it too, to check a cap at a slice's top.
On 20 simulated servers with a rating of 0.5 s, the sum's scatter fell from 7.0 to 0.46 kW with no lag, from 4.9 to 0.26 kW at 0.25 s, and from 6.0 to 1.5 kW at 1 s. All three verdicts went from `unknown` to `kept`.

## Where the reader had to guess

- The manual had no path from one step to the next, and no site file for one machine. Nor did it say what each of several agents there must have to itself.
- The example of enrolling used a relay's port.
- A trial event on a hall was paid for in the statement. A programme of its own keeps it out.
- Status said `doing  raising servers` throughout an event. It is the last step that the leader took, and is now labelled so.
- `history` printed an empty table for its first 10 minutes, with no reason.
- Just after `control on`, the offer advised letting more jobs be paused, when they had only to be measured.

## A second reader

Another model that had read no source took the same path, with an inventory of 24 servers in the manual's trial. Shadow mode said 92.6 kW in 1 s and 105.0 kW in 10 s, and the real offers were 92.3 and 105.0.
Events on a rack, the hall and the site were all `kept`, and the statement paid for what they owed.

- The README said that every step could be tried on one machine, but the trial had no past jobs, no contract of its size and no meter file. No page showed a meter file at all. The trial now makes up all three, and says how to end it.
- The manual's own example of past jobs was refused as too short, and its example of a reserve as too far ahead.
- When status first said that a rack's jobs were measured, the baseline still had their pauses in it: 152 kW for 168. The figure in shadow mode was 15 to 17% low until that had passed. The manual now says to wait.
- "Take the hall" gave no command, and the step that stops an agent never started it again.
- An interval that delivered exactly what it owed had a shortfall of `-0`.
