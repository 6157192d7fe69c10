# Calling the roll before an urgent request

**Problem.** Under `ramp_mw_per_min`, only an accepted event's drop comes on top of the limit. An urgent request was shed for first, and accepted once servers had confirmed. If it was refused instead, its fall counted in full.

| case | the fall counted as |
| --- | --- |
| Half of 20 servers were cut off just before the request. | four times the limit |
| Plan 51010236: every relay had stalled 0.9 s before it. The orders landed 5 s after the refusal. | 230% |
| Seed 53100338: half of the agents froze 0.35 s before it. | 136% |

They have one cause. A server that owes no answer counts as present for 2.6 s after it was last heard, so the leader shed on the strength of servers that were already gone. The controllers never had that gap, since a quorum answers a heartbeat for each request.

## Options

| option | verdict |
| --- | --- |
| Accept first, and shed once that is in the log. | Not built. All three cases would be accepted and then missed. A one-second event would also be missed inside the budget, if the leader died just after logging it. |
| Undo a refused fall at once. | Not built. 40 kW under a limit of 20 kW a minute would have to be back within 2.5 s. Caps alone take 2 s, and `ramp_mw_per_s` limits the return. |
| Give orders an expiry, or withdraw them at the refusal. | Not built. It could stop orders that land late, but not the fall of the servers that do answer. |
| Skip servers whose relays have both gone quiet. | Not built. It mends one plan, and no stall that is younger than a few digests. |
| **Call the roll, and shed only if those that answer can meet the request.** | Chosen. No loss that began before the request can then cost a fall. |

[An earlier entry](minute-ramp.md#when-the-limit-and-a-target-conflict) turned the roll call down, because it only narrows the gap and takes time on which offers count. Both are true. But the rest of the gap cannot be closed at all, and a healthy roll call takes one trip to the servers.

These details keep offers true:

- It does not wait for the last 5% of the servers, which admission has already covered. To wait would cost 0.54 s of a one-second deadline.
- A prompt roll call is not followed by a second judgement. Floors wander between views, so that could refuse an offer for no reason.
- After a late one, the request is judged with the time that is left, and that time must be enough for an equally late second trip. This has a price: a stall of every relay for the first 0.5 s of a one-second request now gets it refused, even if the relays are quick afterwards.
- Where the relays' pace limits an offer, the roll call's answers count against it. With 20 servers and time for 30 answers, only 10 can confirm a pause, and the offer is under half of what it was.
- A large site's [head start](quick-answer.md) pauses jobs before any judgement, so under this limit only a mandatory order gets one.

## What no program can do

Three promises meet here. An urgent event is accepted only once enough servers have confirmed their orders, so that it is never accepted and then missed. Once its target is reached, no loss of contact raises power. And a refused request makes no steep fall.

Take a run in which a steep request is accepted, and needs the servers of two halls. Now cut one hall off, for good, at either of two moments:

1. just after its servers have taken the orders that bind them, and before their confirmations get through;
2. just before those orders reach them.

In the first run, those servers cannot tell whether their confirmations arrived and the event was accepted, so they must stay down. The leader hears the same in both runs, so it gives the same answer in both. If it accepts, the second run has an event that was never confirmed, and is missed. If it refuses, the first has a steep fall with no event. More rounds of messages only move the two cuts to the last round. This is the problem of the two generals.

The loss of the leader is the same choice, if a failover can take longer than the deadline. Either the orders or the log's entry is first, and the leader can die between the two.

We refuse, since the grid can act on a refusal and not on a false promise. So this is a stated limit, and `test_servers_that_are_lost_as_their_orders_leave_cost_a_fall_but_no_false_promise` holds the outcome.
The argument shows that no program keeps the limit through every fault in that window. It does not show that our fall is the least possible. I expected it to be the drop and some cover, but in that test 70 kW were asked for and 89 kW fell: the other hall made up for the lost one, whose orders landed at its return. Orders with an expiry would shrink that, and would remove the fall if no order got through at all.

## Results

| check | before | after |
| --- | --- | --- |
| Eight tests in which servers are cut off, or relays stall, just before a request | each sheds for a refusal | none does |
| Plan 51010236 | 230% of the limit | passes |
| `--minute-ramps`, seeds 62000000 to 62000033: violations, steep requests and missed deadlines | none | none |
| the same runs: those that count a `baseline` miss, which is no violation | 9 | 10 |

So the sweep is too small to meet the bug, and shows only that nothing else broke. Every answer was the same but in seed 62000008, where two requests that had been refused were accepted, and a series of them went on.
The added miss is seed 62000029, past the budget, and was not traced. Seed 53100338 already passed before this change. The roll call's time on real daemons has not been measured.

A sweep used to excuse the fall of any request that was refused with no offer past the budget. It now does so only if a fault began while that request waited for its answer. Both columns use the new rule.
