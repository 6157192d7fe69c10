# A reserve's time: measuring the reach, and using the rest

## The reach

**Problem.** Admission took a trigger to need 0.1 s on every site, and refused deadlines under 0.5 s because real processes had been slower. So a quick site could not sell what it had,
and one whose orders take 0.4 s still sold half a second.

| option | against |
| --- | --- |
| Time the orders that the leader gives anyway | A quiet site gives few, and never all at once. The queue is the whole delay. Reasoned, not built |
| A rehearsal in the relays | New messages in relays and agents, for the same pushes. Reasoned, not built |
| Probe in every term | Every site would pay for it, just after each failover |
| **Send every server its present order again, when a reserve is asked about or is near** | It times the way back too, so it is on the high side |

The figure is logged, so that an offer and its taking, and the next leader, go by the same one. What it exceeds 0.1 s by comes off the deadline, and so floors, the ladder and the alarms needed no new rule.

`blink` is now run, and refused: a stop alone takes 0.2 s of its 0.25 s. On real processes with 12,000 servers, on cores that were badly overloaded, that answer took 1.8 s and the reach was 0.71 s.
Under a like load, and before this change, `called` took 0.75 s to respond. So the figure is of the right size there. A rig that is a little slower still will refuse `called`.

**What it uncovered.** In 3 of 70 random runs a baseline then had a range, with no fault. An answer to an order repeats the agent's last reading, and the leader took that for a meter that had stuck.
Any order could do this to one server, and the probe did it to all. An answer now says nothing either way.

## Using the time

**Problem.** The ladder fired at once whatever the deadline, so a reserve with 40 s in hand paused jobs and covered for silent servers.

Relays now leave a slow reserve to the leader for up to 5 s. They stop waiting only on an arming that shows the firing as enforced, since that arming also carries its timer.
The leader's word that it is logged is not enough: if every controller died between the two messages, nothing would fire.

| 40 simulated servers, 15% of the load, held 15 s, one run each | before | after |
| --- | --- | --- |
| deadline of 10 s: deepest response | 135% | 116% |
| throughput lost from the call to the end | 12.0% | 8.9% |
| deadline of 40 s: deepest response | 135% | 108% |
| throughput lost from the call to the end | 6.3% | 4.8% |

It does nothing for deadlines of 2.5 s or less, such as `droop` has. A failover would not fit in those.

## `called` afterwards

One run on real processes, seed 7003, on a busy machine: accepted in 1.2 s, at its level in 0.36 s, but with a peak of 131% and a settled high of 121%, where an earlier commit had 119% and 104%.
The first shot gave 125%, power then sank for 2 s as if caps were following the pauses, and it came back at under 0.2 MW a second.

The leader's log has "capped 178 servers, paused 4001" at 0.56 s after the call, when the meter already showed 118%. Paused servers then rose from 6,800 to about 7,500, so most of those
4,001 had been paused by the ladder, and the leader had not heard so. It waits a fixed 0.4 s for answers. The governor's own pauses bring the lowest cap, which explains the sinking.

I tried this on a simulated copy with a sixteenth of the servers, seed 1, one run each. Figures are the drop, as a share of what is owed.

| | at 1 s | at 4 s | at 11 s | paused by the governor's first orders |
| --- | --- | --- | --- | --- |
| `48b83f74` | 119% | 117% | 113% | not counted |
| now | 119% | 119% | 114% | 0 |
| a reach of 0.5 s, which was my first guess | 119% | 119% | 114% | 0 |
| relays' reports 0.6 s late, which delays the news of the trigger too | 119% | 119% | 114% | 0 |
| **60% of the servers answer 0.55 s late** | 130% | 141% | 129% | 413 |
| the same, with a wait of 0.75 s | 119% | 119% | 113% | 0 |

So busy cores set it off, and the fixed wait is the cause. The copy comes back more slowly than the whole site did, so it says nothing about the aim of 105%.
A longer wait has a price: the leader's orders are the last defence against faults beyond the budget, and after 0.75 s they no longer land within a deadline of 1 s.
The next section has the way out.

## Taking over the ladder's orders

| option | result |
| --- | --- |
| Wait up to 0.75 s while answers are still coming (branch `wait-for-answers`) | It only moves the edge: answers at 0.8 s shed twice again. The firing is also logged later, and the governor does nothing meanwhile |
| Each relay lists the servers that it has lowered | Exact, but a relay that is slow with answers is as slow with its list. Reasoned, not built |
| **A relay names its arming and rung, and the leader gives the same orders** | Any one relay speaks for the site. The leader keeps its last eight ladders |

The governor already counts on an order until its answer is 0.54 s overdue. The fault was that the ladder's orders were not among those that it knew, so no new wait was needed.
Nor is the defence against faults beyond the budget any later. Before, the governor's first orders went to the same cheapest servers, cut off or not, and it also learned 0.54 s after that.

| 40 simulated servers, sliced: the deepest drop in kW, one run each | prompt answers | the last after 0.6 s | after 0.8 s |
| --- | --- | --- | --- |
| before | 115 | 149 | 151 |
| the leader takes the orders over | 115 | 112 | 126 |
| and wants no raise of a server that has yet to answer its pause | 115 | 106 | 104 |

The middle row surprised me. The plan wanted some of those servers to run, took them to be at rest because no change had been reported, and capped others to make room for raises that could not work.

## Giving the cover back

**Problem.** With no second shed, `called` still peaked at 120.3% and settled at 111.8% (real processes, seed 82011). The first shot is 119%, nearly all of the excess being cover for silent servers.
To be under 105% after 11 s, 2.3 MW must come back. Nothing came back for 2.5 s, and then 0.15 MW/s, while the steepest true rise was under half of the limit.

These ran the leader on arrays in place of 12,000 servers, on four seeds. The arrays' slices draw less than the leader thinks, so they read about two points high. Each change is against the row before that was kept.

| change | peak | settled high | kept |
| --- | --- | --- | --- |
| Resume without waiting for a cap to settle, since a ladder's pause moves no cap | 119.1 to 120.5% | 105.9 to 109.3% | yes |
| Move the last small jobs above the gang at which a call stops | 0 to 0.3 less | no clear change | yes |
| Tolerate a ripple of 0.18 of the limit, not 0.3 | the same | 1.7 less to 3.2 more | no |
| Hold the gangs' swings, as under a standing limit | 0.2 to 1.8 more | 0.6 to 11 more | no |
| Claim for a sliced job's swing only while it runs. The ripple already has each slice at its tallest | 0.5 less | 0.4 more to 3.7 less | yes |
| Even out the last 20 jobs of a queue, not only the last 100 | the same | 0.5 less, at 7 s | yes, from 2,000 servers |
| Skip no round for having little room | the same | 0.5 less, at 7 s | yes, in a firing |
| Split a gang that does not fit | the same | 0.6 more, at 7 s | no |

Holding swings first takes the site lower, and 3 MW is too short a climb to earn that back.
On real processes, before the last two that were kept, `called` peaked at 117.9% and settled at 106.2% (seed 82012).

A firing on 12 simulated servers that was delivered then read `unknown`. To make room for a raise, the governor had lowered the caps of eight sliced servers, and the bound counts such a server as running for 2 s.
Now a firing that is met leaves those caps alone, and takes the room for its raises from other servers. One that is short still lowers them, and so does cover for faults.
With that the verdict is `kept`, and 48 runs of `--reserves` from seed 52300000 had no violation. Its cost in throughput was not measured.

## The bound on first slices

**Problem.** That mend was tested with a deadline of 2 s, which hid the rest. With 1 s, 120 servers of sliced jobs read `unknown` in 3 firings of 3, on real daemons and simulated alike.
A pause alone, with no new cap, also made a sliced server count as running for the 2 s that a cap takes.

| option | result |
| --- | --- |
| Count it as running for 2 s only after a new cap | Not built. The leader still lowered a few of those caps in the first second, and an event lowers them all |
| **Count it as running until its stop has settled, and then as sliced with no cap** | 3 of 3 simulated firings are `kept` |

A cap changes how tall a slice is, and not when it comes. The ripple already had such slices at their uncapped height, so the mean now matches it.
A stop gets three settles, [as a first slice may need](envelope-breaches.md). A server that may have been resumed still counts as running.

| kW, against a target of 513 | at 0.6 s | 1 s | 1.4 s | 2 s | 2.4 s |
| --- | --- | --- | --- | --- | --- |
| true power, before and after | 471 | 482 | 472 | 482 | 488 |
| upper bound, before | 685 | 662 | 604 | 562 | 523 |
| after | 685 | 505 | 506 | 505 | 510 |

The bound is still wide for about 0.7 s after a call, and for longer if a job's stop lags.

## A call in the last moment

In `simulate --mandatory-limits --seed 43070026` a call was sent 28 ms before its period ended. It went to a controller that was cut off, and the client's next try, 0.1 s later, was refused.
A call could carry its sender's time, but plain clients send none, and the relays would still need the old ladder. So calls are taken for 1 s more, and relays keep the arm for that long. A fall in frequency gets no such second.

## Two runs that failed

Seeds 51050085 and 51050185 of `--reserves` had [causes that lie outside reserves](envelope-breaches.md#three-causes-behind-four-stored-plans).
