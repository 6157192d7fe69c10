# A limit on a minute's rise and fall

## The problem

Grids have begun to limit a large load's falls, to 10 or 20 MW a minute. Our fail-safe was the
opposite: with its controllers lost, the reference site fell by 10 MW in 3 s. An event with a minute
in hand waited 44 s and then fell in 4. The drill `gentle` asks for 5 MW a minute in both directions,
and also that a site with no leader still falls, at half of that or more.

## How leases are staggered

The first three rows are arithmetic on the reference site. It can fall 17.3 MW from its peak, and
about 10 MW from its usual draw. Only the last was built.

| option | pace with no leader, as a share of the limit | why not |
| --- | --- | --- |
| a fixed length for each server, spaced for its peak | 0.58 at best at the usual draw, and 0.23 in a 6 MW event | under the half that is owed |
| fixed lengths, spaced for the usual draw | up to 1.7 times the planned pace if jobs grow | over the limit |
| one long lease for all, with every cap sliding down | right only if agents know the site's sum | a 10 s outage slows the most valuable jobs too, and a guard would have to slide as well |
| **the leader queues the units by their present draws** | 0.7, as planned and as measured at 750 simulated servers | needs a new table when draws move |

0.7 is the geometric middle of 0.5 and 1.

The queue goes by weight, so a short outage costs little: `gentle` loses 1.7% over its whole run, with
its 45 s outage and two events.

**A grace can be shortened.** At first sight only lengthening is needed, as with any lease. But a
steep event empties the front of the queue, and the old graces would then leave the site standing still
for 100 s. So the agent takes the newest grace. The leader never counts on that.

**Where the longest lease is logged.** An entry of its own would have had to reach every bound, every
draft of a site change and every relay. As a function of the logged inventory it is in all those places
already. Only a change that shortens it needs a field, `former_grace_s`.

**No message grew.** msgspec does not leave out the trailing defaults of an array, so a new field in
`Lease` would have changed every datagram of every site. A grace rides as a task, and after the orders in
a relay's table. With no limit, seven simulated seeds of four draws gave the same fingerprints of their
records and their orders as before.

## Rises

| option | result |
| --- | --- |
| a second page of the book, which adds up granted rises | Not built. A page's slots would be 1.5 s, a new leader would assume a whole minute spent, and each swap of one job for another would use the minute up. |
| **a line above each of the last minute's 10 s means** | 0.8 of the limit at 750 servers. A new leader takes the means from the record of power. |

Two wrong guesses were found by the simulator.

- "The past means are enough." Just after a steep fall, the mean is still high, and lower ones are to
  come. A site that came back from an overshoot rose by 1.07 of the limit. The window now also looks at
  the means that the last few seconds will be part of.
- "A reading tells a sliced server's level." On 29 servers with slow meters, a low reading let a gang
  resume early: 1.04 of the limit. Sliced servers now count at their modelled means.

Measuring jobs' stops dips the load too. Each try was held to a third of the limit, but tries that followed
each other added up to 1.07 of what 15 s allow. They now count what has lately fallen.

A gang of 20 that was the whole site came back in one stride, 2.9 times the limit, until strides were
held to a tenth of it.

### A fall that is learnt of late

Two random plans rose too fast inside the fault budget, each just after a silent agent came back.
Those servers were already low, but the leader had counted them high. On their return the counted
level fell while the true meter stayed flat. The window took that for a dip, and let real rises undo it.

| option | verdict |
| --- | --- |
| Record silent servers at their least draw. | Not built. The gap to their counted draw would block every rise while they stay silent. |
| Lower the window's own levels. | Not built. Probes read those to learn what has lately fallen, and would miss a real fall at a lease's end. |
| **Keep a second series for rises, in which an unread server's fall is dated to when it was last heard.** | Chosen. Its price is that a real fall at a lease's end also makes no room for a quick return. |

| plan | true rise, before | now | the whole run, before | now |
| --- | --- | --- | --- | --- |
| 51010269, from 33 to 49 s | 10.5 kW | 7.0 kW | 115% of the limit | passes |
| 46040206, from 54 to 78 s | 10.4 kW | 6.9 kW | 109% | passes |

Plan 53100321, at 107%, had the same cause: a server that returned took 950 W off the counted level. It passes too.

### A fall that has only been ordered

In plan 53000112, with no fault in force, power rose by 10 kW in 5 s, which counted as 132% of the limit.
A glide was swapping jobs. Those that it paused ran on to their safe points, while those that it resumed rose at once.
The window had counted each pause from its order, and so granted three resumes on room that was not there.
A fall now makes room when its server reports it. An ordinary cap or pause is usually reported before the next round.

## Events

A glide is one more limit for the planner, which nobody was promised. It ends one lead before the
deadline, so admission and every proof about the lead stay as they were. The price is that an event
which is only just gentle falls at up to 0.84 of the limit, and not 0.7.

- **Starting the line again whenever the scope lagged it** made the fall concave, since jobs are lowered
  whole and a small scope always lags. One run fell 5 kW in its first 90 s and 8 kW in the next 45.
- **Aiming at the target's present aim** was too high where slices had yet to begin. Three halls of ten
  servers ended 4 kW lower than their glides had aimed, at 1.2 of the limit. A glide now plans its end.
- **Cover for cut-off servers.** With long leases no lapse helps by a 10 s deadline, so the first plan shed
  cover for the worst 5%, and paused jobs for it. At 750 servers the typical event delivered 120%. Now a
  lost order is made up for when it is known, as long as 8.5 s are left. It then delivered 105.5% at
  12,000 servers. The old way was not run at that size, so the two figures are no clean comparison.
- **The relays' timer** capped every server, which after a glide of 6 MW is a step of 4. Stairs that were
  made from the same curve kept its whole cover, and broke the limit by 1.28 for a hall. They now count
  from the orders given.

Parking was left out. It would need slots as long as the fall, and a pace for departures that end
when their checkpoints do. On the reference site it only begins to matter past the 18 MW that caps and slices give.

## When the limit and a target conflict

With every agent cut off through a glide, the site came back inside the window. The leader paused each
server as it answered: 78 kW fell to 41 in a second, for a target of 69. No target is promised that far past
the budget, so now a sinking limit stands in for it. The first version never let that limit lie above the
scope. Each job that was paused whole then pulled it down, and 24 kW went in 1.2 s.

**Counting silent servers was the wrong test.** At first a glide stood still, and the target gave way,
whenever a quarter of the site was silent. On real daemons, one hall of three was put in shadow mode and
stopped. An event on another hall was then accepted, and was at 150% of its target at the deadline.

| rule | verdict |
| --- | --- |
| Count only silent servers in the scope whose leases still run. | Not built. An event that is accepted while those run would still be missed, and one cut rack would loosen a rack's event. |
| Count only those that fell silent after the request. | Not built. A new leader does not know when they did. |
| Refuse events while a quarter is silent. | Not built. It refuses what healthy halls can give, and does nothing for bookings. |
| **Give way only if the servers that answer cannot meet the target.** | Chosen. Admission asks the same with more margin, so what it accepts passes. |

A glide no longer stands still either. It sinks until the servers that answer have nothing left.
That has a price. These runs have 20 simulated servers, half of them cut off, and a drop of 20 kW in 100 s.

| the cut comes | before: power over target, fall over limit | now |
| --- | --- | --- |
| after the request | 1.07, 0.52 | 0.99, 0.70 |
| before the request, and then a failover | 1.06, 0.55 | 0.83, **1.39** |
| after the request, and then a failover | 1.06, 0.59 | 0.86, **1.27** |

A new leader cannot tell leases that are ending from those that ended long ago. If it waits for them,
it misses an event that was accepted without them. So it went on, until [the log had ceilings](ceilings.md).

Two conflicts remain, and there the target wins. A sweep counts them apart, as `steep requests`. A third, events that are steep only together, was mended by [taking turns](shared-pace.md).

| conflict | example | why it stays |
| --- | --- | --- |
| An event is over-delivered. | 21 servers with slow caps gave 216% of a drop. With no limit they give 182%. | Cover comes in whole servers. To shed less would risk the target. |
| A request is shed for and then refused. | The leader died, and the deadline passed. | An urgent event has to be shed before it is promised. |

Both were looked at again, and neither was mended then. In 196 fresh runs they were met once each. Either could be several times the limit. [A roll call](roll-call-first.md) has since dealt with the second.

| seed | what happened | an option that was not built, and its risk |
| --- | --- | --- |
| 53100124, 107% | Caps took 2.55 s against a rating of 2, so a dozen seemed to have failed. Jobs were paused for them with 9 s still in hand, and then the caps landed. | Wait for a cap's retry while pauses could still land. That spends time which the fault budget may need. |
| 53000051, 108% | Three halls of ten sliced jobs each needed 3 to 4 kW of room for their ripples, under a limit of 17 kW. Whole jobs were also paused before others were resumed in their place. | Forbid such swaps, and refuse what the ripples would take over the limit. Small sites would lose offers, and jobs their turns. |
| 53100338, 136% | Half of the agents froze 0.35 s before the request, and did not yet count as silent. The others were shed, and it was refused. | Call the roll before shedding. That only narrows the gap, and takes time on which offers count. To accept before shedding would close it, and give up the servers' confirmation. |

## Over-delivery, traced order by order

Logging each lowering with its reason showed four causes. Three have a rule now, and each rule applies only under a minute's limit.

| cause | rule | shed beyond the drop, before and after |
| --- | --- | --- |
| Untimed caps count for nothing in a 3 s event. They were ordered all the same, and then jobs were paused for the whole drop too. | Pause first, if such caps could take over a tenth of the limit. | 42 and 15 kW, on 40 servers with a limit of 20 |
| Agents check caps by the site file's time, so they report all slow ones as failed. The leader counted those at their full draw. | Plan as if they work, if readings are a quarter of the way down and there is time to make up for them. | 35 and 6 kW, with caps of 2.8 s and a deadline of 12 s |
| A waiting launch lowered the aim by the cover for all the caps that had just been ordered: 9.7 kW in 53100124, for a drop of 12. | Until just after the deadline, make room only for the launch's own caps. | see below |

The first had been listed as caps that seemed to fail, which was a wrong guess. Its test could also never pass, since it made no allowance for the drop.

Plan 53100124 had come under the limit by chance. It needs both of the last two rules, since without either the same jobs are paused for the other reason.

| rules | lowest power, from 131 kW | share of the limit |
| --- | --- | --- |
| neither | 101.6 kW | 95% |
| only the launch's | 101.3 kW | 95% |
| only the wait for slow caps | 103.0 kW | 92% |
| both | 110.3 kW | 83% |

**What stays.** With caps of 4 s against a rating of 2, the reports of failure outlast the wait. Deadlines of 5, 7 and 10 s still shed 30 to 39 kW beyond the drop, and those of 14 and 30 s under 4 kW.
The mend would be to give agents the measured time. That was not built: their ratings are a checksummed part of the roster, which follows the site file.
To count such a server at its reading up to the deadline was rejected, since a job's own dip under a failed cap would then miss the target.

The fourth cause is in 53000051, which had grown to 141%. To even out the site's ripple, up to four more jobs were sliced in one round, which is 60% of that limit. Each hall then also needed up to 6.6 kW of room for its own ripple.

| tried | share of the limit | verdict |
| --- | --- | --- |
| Fill gaps only above half of the second's limit, in place of 0.3. | 104% | Not kept. It still fails, and spends the second's slack with no sweep to show that this is safe. |
| Fill no gaps. | 118% | Not kept. |

Seed 63000002 reaches 124% with the three rules, and has not been traced.

## Three causes that random plans found

| plan | before | cause | rule now |
| --- | --- | --- | --- |
| 51010108 | 253% of the limit | With every cap at its lowest, a hall was 16 W over its ceiling. No pause was sure to land in time, so the last resort paused all ten servers. | The last resort covers the excess once with caps and once with pauses, and counts those that are on their way. |
| 51010123 | 219% | The same last resort paused six silent servers for 625 W. They obeyed 37 s after the event had ended. | It leaves silent servers alone. One that returns in time is lowered by the next round. |
| 44000164 | 231% | A catch-up knew only limits for which shedding had begun. When the servers returned, shedding could wait again, so the catch-up was forgotten and the glide took the whole gap. | A limit that is still gliding catches up too, while the usual pace would miss its deadline. |
| 46040164 | under half of the pace | The first raise after an event was 400 W, or 11 s of the pace. Every controller was lost before the next choice of graces. | A raise shortens the graces in the same table. |

All four now pass, though 51010108 still counts as a steep request. The first guess was that the two plans with lost
relays had one cause, at the relays' return. In 51010123 the orders were a minute old by then.

| option | verdict |
| --- | --- |
| Catch up whenever a glide was out of reach. | Not built. A silence of 8 s would then cost a target that the lead has room for. |
| Choose graces as if all the room for rises were used. | Not built. Every outage would begin with a step of a tenth of the limit. |
| Choose graces afresh after each raise. | Not built. A longer grace waits for the log, and the raise would not. Shortening alone needs no entry. |

The last resort has a price. Where no bound shows that a target is met, fewer slow pauses are tried, so luck helps less.

## Orders that pile up

When every relay stalls, a server that was given an order counts as silent after 0.5 s, and the others only after 2.6 s.
In between, the leader made up for each unanswered order with another, and all of them landed at the relays' return.
That counted as 142% of the limit in plan 53000014, and as 470% in 51010236.

| option | verdict |
| --- | --- |
| Withdraw orders that go unanswered. | Not built. A stalled relay still has them in its buffer, and an agent always obeys a lowering. |
| Count unanswered orders as if they will land. | Not built. With one hall cut off, the others would not make up for it. |
| **Past the fault budget, lower only jobs that have been heard since the last unanswered order.** | Chosen. On 20 servers that were all cut off, 3 were told to pause, where 7 had been. It can delay cover by one renewal. |

Plan 51010236 still fails, at 230%. The request's first orders go out before any is unanswered, and land 5 s after it was refused.
To give no order to a server whose relays have both stopped answering might mend that plan, but not a stall that begins with the request.
Both were mended later by [a roll call](roll-call-first.md).

## A catch-up that was forgotten

Only the leader that began a catch-up knew of it. Its successor saw a scope far over its target with every server answering, and shed the rest at once.
The same knowledge was missing in three more places. These runs have 20 simulated servers, all of which were cut off for about two minutes of a glide.

| during the catch-up | largest change, before | now | what mends it |
| --- | --- | --- | --- |
| the leader is killed | 208% of the limit | 81% | The log has each catch-up, and a point on its line. |
| the site file changes, which begins a term | 211% | 81% | The same. |
| an amendment shortens the hold | 210% | 81% | A later revision that is no deeper takes over the line, and gets no first shot of pauses. |
| every controller dies 7 s before the deadline | 274% | 73% | The relays' stairs are timed for when the pace would arrive. By the deadline they all lay in the past. |
| the same, and they return after 15 s | 274% | 84% | All of the above. |

| option | verdict |
| --- | --- |
| A new leader catches up whenever it finds a scope over its target. | Not built. It needs no entry, but any failover could then loosen a target inside the fault budget. |
| Log only that the target has given way. | Not built. A successor would begin its line at the scope, and so pause one large job straight after another. |
| Log the line, and let it sink while there is no leader. | 101% in the last run above. The site had stood still for 10 s, and the successor made that up in a step. |
| **Log the line every 2 s. Between leaders it sinks no further than its scope did.** | Chosen. A failover delays the target by up to 2 s more than its own length. |

A site that has never had a catch-up logs nothing, and its snapshots have no new field. A restore voids catch-ups, since the backup's may have ended.

A deeper target is not mended. An amendment that adds 2 kW within 30 s is judged by what it adds, although 17 kW of the old target are still owed. That counted as 210% before, and counts as 183% now.
Admission would have to count the rest of a catch-up against the pace, and refuse it.

The same 36 plans of `--minute-ramps` were run before and after: 61000000 to 61000026, and nine that were picked for an outage late in a glide. The same three fail in both, and are now known issues: 61000020, 61000215 and 61000246.
So the sweep shows no harm, and no gain either. Fingerprints were compared for 15 of them, and differ only in the four that have a catch-up. Three plans with no limit kept theirs too.
In 61000215 the catch-up ended 10 s before the deadline, 4.5 kW over the target, and six servers were then paused for 14.6 kW.

## Results

`gentle` on real processes, with 12,000 servers on one machine:

| seed | minute ramp | `slow`: delivery, work lost | `typical`: time to target, delivery |
| --- | --- | --- | --- |
| 570446 | 4.42 MW | 101.6%, 3.96% | 1.59 s, 105.5% |
| 809560 | 4.43 MW | 101.6%, 3.98% | 1.70 s, 105.7% |
