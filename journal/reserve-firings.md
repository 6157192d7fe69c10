# Logging a firing, and admitting a reserve

## A firing is an event

A firing needs a limit, a trace, a verdict, a report and costs by job. Events have all of those, through failovers and outages. So the entry that logs a firing carries an ordinary event,
with its own slack (5% of the reserve, in place of 3% of the target). A deeper share or a longer hold is an amendment, and the release a cancel. A second kind of record would have repeated all of that.

I thought of giving that event an endless hold, and ending it by the cancel alone. The schedule would then have parked jobs to save throughput, and lent time limits a week.
It ends 5 s after it is expected to, and a new leader raises nothing until it has looked at the firings that are open.

Each firing has a number, and the entry is a no-op unless it has the next. That makes it exactly once, and is also the replay rule: a relay takes only the number that is armed.
I left out a test of a trigger's age, since a stepped calendar would then block a firing.

## Who opens a latch

A relay could release an agent once its arming shows the firing, or no longer lists the reserve. But an old arming also does not list it. So the relay tells the leader of each trigger that it holds, and the leader
echoes those that the log has or that are void. An agent's reports carry its latch, so a relay that missed the trigger or restarted learns it from any fired server.

The leader waits 0.4 s before it logs. Its governor would otherwise shed again, in its own order, what relays had shed and servers not yet reported: the "second wave" of [the first ladder](plan-in-relays.md).

## The claim

A limit could not stand for a reserve: its target would follow the load, and the governor would enforce it. It is a claim beside the limits, which the same gate compares before and after.

A start raises the floor at once and the baseline over 10 s, so it does eat into a reserve for a moment. Judged by that alone, a site whose load had fallen could never start a job again.
A reserve that holds is judged by the moment, and one that is already short by where the load will settle.

## What random runs found

The first 700 runs of `simulate --reserves` had nine failures.

| runs | cause | now |
| --- | --- | --- |
| 1 | A slow reserve gave its power at once. That lowered a quick one's baseline, and they still had to add up. | Each claims what it may give early. |
| 2 | An event on a small site was held 5 and 16 kW under its target, by swings and a gang. | It claims the largest job and the cover for swings. Its 15% of overshoot became 1%. |
| 2 | Caps alone, at 0.25 and 0.5 s. A cap falls from the most that a job can want, so at first it takes nothing. Events hide that in their 3%. | Counted, with a second more for the cap. |
| 1 | A raise after the ladder's look. | See [the ladder](reserve-ladder.md). |
| 2 | A meter that froze at a low value was believed by a reader that had been away. | The reader's rule. |
| 1 | A new leader took a job that had just been frozen for one that had long settled (seed 1168). No promise broke. | Not fixed. |

## Misses beside events

At 6dba947, 24 of 2,902 fresh runs failed, 17 of them among the 1,772 within the fault budget. Each run was one of those that finished in 100 s on its core.
Replay one with `wattlease simulate --reserves --seed N`. All eight misses fired during an event or just after it.

| seeds | cause | now |
| --- | --- | --- |
| 11143, 10063, 12451, 12538, 13393 | The baseline was a mean of estimates, which lag a shed and lead a raise. It was 1 to 5% too high, and the verdict was `kept`. | The target counts from the lower bounds. |
| 13813 | A failover left 3.3 s with no reading, so the baseline fell back on the load with no event: 36% too high. | Any readings outrank that guess, and a gap makes the verdict `unknown`. |
| 10362, 11430 | An event with a 2 s deadline, on slow caps, took far more than it owed. | The gate refuses the pair. |
| 10123, 11898 | Judged missed, and was kept. A growing share's short steps had no sample, so their credit was left out of the mean. | They count as doubt. So does the cover for the baseline. |
| 12367 | A void trigger made the relay send a push that was already due for the next firing. | A void trigger does nothing. |

The first six passed before the gate changed. It now refuses the events of 13813, 10063 and 12451, so those runs no longer test the baseline.

The lower bounds were not enough. One of 267 fresh runs (30205) still missed unseen, since a bound can rest on a reading from before a fall. They are now also tried a second earlier.
A test written from reading the code found a third gap: an event that sheds after the last reading left the target 7 to 56% of a small reserve too high.

I kept the likeliest mean as the stated baseline, and put the doubt in the target. A low stated baseline would have called delivered firings missed.
The price is too much response while power moves: a mean of 133 to 184% in 11143, 12538 and 30205. Power that is steady costs little, and a rehearsal on `small` did not change with the lower bounds.

Refusing every event that is due in under 3.45 s is blunt. It rests on two runs, and 85 more with an event on such hardware had no miss without it.
A governor that stops short of pausing every job would be better, but every site runs that code.

The deeper target also showed that a site meter with no lag can read a pause before the servers' bounds allow for it, and is then disbelieved.
Beside a reserve, a reading must now outlast one more look. I infer that an ordinary event can do the same, and left that alone.

## The hold after recovery

**Problem.** On real daemons, both relays and then the leader were restarted, one at a time. A firing with a `recovered_s` of 30 was released after 12.5 s, and read `kept`.
The time of the last low frequency was only in their memories.

| option | against |
| --- | --- |
| Log the time of recovery | A new field, and a leader can die before it logs it. Reasoned, not built |
| Start the hold again if no relay knows | A relay that was cut off gives too early a time, which the second case of the test shows |
| Always start it again | Failovers that come closer together than `recovered_s` would never release it. Reasoned, not built |
| **Start it again, but stop at the event's logged end** | After a failover in that time, it is held up to a quarter longer |

Every leader already kept that end 2.5 s or more past what it knew to be owed. The doubt never moves the end, so failovers do not add up.
A low frequency that no leader ever heard of is still lost if every relay restarts before there is one.

## A firing while every controller restarts

**Problem.** On real daemons at a steady 114 kW, all controllers were killed and the frequency dipped 0.3 s later. A 20 kW reserve was logged as owing 62 kW after 3 s down, and 50 kW after 14 s.
The baseline's seconds had been rebuilt from tallies, and a firing counts from their lower bound. Printing them showed two causes, and reading showed a third.

| cause | its part | change |
| --- | --- | --- |
| The margin for slices counted every job that could be sliced, though all were running | 27 kW | Count only as many servers as the tallies say were paused, taking those that vary most |
| Only one relay's tallies gave the lower bound. Across a gap in them it was 0, while the other relay kept the upper bound finite, so the second counted as read | 12 kW, in one run | Take the most that either relay proves |
| `too_little_load` compared the floor with a target that had the doubt in it | the finding only | Compare it with what was sold |

The same two firings then owed 24.7 and 23.2 kW, in one run each. In the simulator, 40 kW went from 64 and 71 kW to 43.5 kW; with no outage it is 41.0 kW. The rest is `FRESH_ERROR`.

| option | against |
| --- | --- |
| Bound the doubt by a share of the reserve | True doubt would then be a missed firing. Reasoned, not built |
| Use the baseline that relays were armed with | It is as old as the outage, in which servers cap themselves. Reasoned, not built |
| Use the closer bound everywhere | An agent reports no stop for a slice or two after a restart, so it could prove a false miss. Reasoned, not built |
| Use it only outside logged events' windows | Built first, and the real runs above had it. It leaves the whole margin to a firing beside any event, and forgets standing limits |
| **Use it everywhere, but never above a limit in force** | While power is over a limit, the doubt is larger than it need be |

**Left open.** Beside an event that slices many jobs, 8 kW still owes 24.5 kW, against 8.8 kW with no outage. A relay hears a server at the same point in its slices for many seconds, so that doubt does not average out.
The report should count delivery against what was sold, which would change every firing's figures. And at 99% of the offer `too_little_load` still appears: the floor was once 50.4 kW during the firing, and otherwise 47.9 kW. I did not trace why.

## Still open

| seeds | what happened |
| --- | --- |
| 11340, 11744, 12779 (all past the budget) | A second firing with no new cause. Every relay was killed, or a relay and a sensor were paused. I infer that the first was released while nobody could say that the frequency was low. |
| 10724, 10769, 11484, 11740, 11759, 12064, 13393, 30075, 30221; past the budget 11114, 11533 | A bound of the envelope was wrong, and no promise broke. Not traced. 11346 and 10345 were alike, and pass only because their runs changed. |
