# Late confirmations

**Problem.** The `thin` drill, seed 1000580, refused its own one-second offer on shared cores: too few servers had confirmed. Yet power was at the target after 0.6 s.
I had no logs of that run, and the simulator had never shown it.

## The trace

I ran the same scenario and seed at 7,200 servers on 4 cores of a busy machine, with the event and its faults eight times over, and logged the bound at each look. One of the eight was refused.

| time after the request | servers that owed an answer | the leader's bound | true power |
| --- | --- | --- | --- |
| 0.1 s | 6,508 | 22.2 MW | 21.9 MW |
| 0.43 s | 4,413 | 16.8 MW | 14.7 MW |
| 0.78 s | 4,413 | 16.8 MW | 10.7 MW |
| 0.94 s | 2,876 | 15.8 MW | 9.6 MW |

For 0.4 s no answer arrived while 4 MW went. A relay sends an order to all its servers before it reads any answer, which is right for the power. So on busy cores the answers wait in its socket.
The leader dated each change by when the relay *read* its report, and allowed a stop 0.2 s from then. So at 0.94 s it had 1,500 more answers, and counted 2.7 MW of all that it had as still falling at the deadline.
Any answer that was read after 0.8 s counted only in part, and one read at 0.95 s for a quarter, though the stop had long settled.

In the simulator, holding the reports back for 0.9 s gives the same refusal (`tests/control/test_late_confirmations.py`).

## Options

| option | verdict |
| --- | --- |
| Size the first orders for the latest arrival that the offer allows | My first guess. It is not the cause: with every order 0.7 s late, 12,000 array servers still confirmed. A test keeps that |
| Let relays read between pushes | It delays the fall itself, and does nothing for a report that is lost |
| Date a change from when the order was sent | Unsafe: the order may be what was late |
| Let the report carry the age of its change | It mends a lost report, but not one that waits in a socket, which is this case |
| **Let the agent date its change on the relay's clock** | Chosen |

Each lease carries the relay's time, taken after the request that it quotes was sent. So the agent knows the most by which the relay's clock is ahead of its own, to within the quickest one-way trip, and needs no synchronised clock.
The date is that of the first report of the new state, which is what a prompt relay would have stamped. It costs 9 bytes in a report and 8 in a digest's row.

Only the course of a fall uses the date. Whether a *reading* shows a settled change still goes by when it was heard: a report that waited 0.8 s has a reading from before the stop, which would have been learned as an error of kilowatts.

## What remains

An acceptance must come before the deadline, so answers that are still unread then are no use, and the request is refused. The run in the table would have been refused even so: 2,876 answers were still missing at 0.94 s.
The change moves the limit from about 0.8 s to the deadline itself.

**The same drill with the change still refused three of its eight offers,** and in all three power was at the target after 0.64 s. So late dates were a cause, and not the only one. The machine was busier than in the first run,
and the two counts cannot be compared. Three of the five acceptances came after 0.8 s.

## Fewer looks

The trace also showed the leader taking a whole look every 12 ms, on the cores that the relays were short of. It now adds up the most that the new answers could give, and looks only if that covers what is unconfirmed, or after 0.1 s.
The same drill ran with and without that, side by side on 4 cores each, with six events. Both had agents' dates, which put the median change 0.12 to 0.22 s before its report was read.

| | accepted | confirmed after | looks | the leader's CPU until then |
| --- | --- | --- | --- | --- |
| a look for each batch of answers | 6 of 6 | 0.39 to 0.80 s, mean 0.66 | 14 to 23 | mean 0.28 s |
| only if they could be enough | 6 of 6 | 0.54 to 0.65 s, mean 0.59 | 9 to 12 | mean 0.20 s |

Neither refused, so this shows more margin, and does not show that the refusals are gone. Two of the three earlier ones had a step of 0.15 s in their last half second. I guessed at the search for shifts to fill late servers' gaps,
and the second run also forbade those. But no profile of the first showed that search, so that part was dropped. The slow step is not traced.

## Offering only what can be confirmed

With the native module, `thin` at 7,200 servers on two cores still refused 4 of 16 offers. The other twelve took 0.38 to 0.94 s. The site's own probe for reserves put an order to every server at 1.1 s,
so the leader could have known that it was offering more than it could confirm.

| option | verdict |
| --- | --- |
| Accept just after the deadline, from answers that are dated before it | A grid needs its answer before the deadline, and the drills require that |
| Accept once the relays have their tables | An event would be accepted and missed when over 5% of the servers had just been cut off |
| Scale the offer by the share of servers that can answer | The first shot takes the cheapest jobs first, which are on the smallest servers. So half the drop takes far more than half the orders |
| Leave out the servers that give the most, as cover for cut-off ones does | Safe whatever the shot chooses, but a few thousand GPU servers are most of the offer |
| **Leave out those that give the least, and have the first shot spare the same ones** | Chosen. With arrays at 7,200 servers, 38% of the servers still give 70% of the offer |

The pace is that of the probe that reserves already had, so there is one measurement and one log entry. It is now also made for offers, on sites of 2,000 servers or more. An offer counts on 40% of it.

Three things were wrong with the first version, and traces of real runs showed them:

- **A round in the middle of the wait undid it.** At 0.75 s, with 1,377 answers missing, a round's plan gave new orders, and 2,464 were missing again. No round now begins in an answer's first second.
- **Probes ran while thousands of raises were going out.** They measured the raises, and slowed them. One run at 7,200 servers never recovered, though the machine was then also far busier. A probe now waits until nothing is being raised.
- **Three probes in a row** kept slow relays from renewals for seconds, in the simulator, and the baseline became too unsure for any offer. They are now 1.5 s apart.

| one-second offers refused, at 7,200 servers | before | after | offer, MW |
| --- | --- | --- | --- |
| two cores of a busy machine, one run each; counting on half of the pace | 8 of 16 | 0 of 16 | 10.6, then 4.4 to 5.6 |
| three cores, with 500 reads a second that begin after the probe; half of the pace | 25 of 72 | 10 of 72 | about 10, then 9.5 |
| the same, with 40% of the pace, and with an event's own slow answers replacing the probe's figure | 28 of 72 | 4 of 72 | about 10, then 1.3 to 6.9 |
| three cores with 5 reads a second, and that last rule | 1 of 96 | 0 of 96 | about 10, then 6.8 to 9.3 |

The last three rows ran old and new in turn, on a machine with no other user. The two changes in the third went in together. In the last, a third run of each was stopped at a time limit, and its output was lost.
That row shows the price: a site that would nearly always have made it offers up to a third less. On 8 cores, 12,000 servers had the same median offer as before, and the least of 21 was a fifth smaller.

No measurement can foresee CPU that is taken away after it. One trace has no answer at all in its first 0.75 s, where the same site had needed 0.2 to 0.5 s in all. That is a stall of every relay, which the guarantees exclude.
