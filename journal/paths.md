# A lease carries a path

## The problem

Each thing that had to happen with no leader had its own mechanism. A lease's end was a rule in the agent. A minute's ramp added a `Grace`, which travelled as a task. A booking was a `Timer` in the relay, which needed the ladder's rungs, each server's hall and each server's grace.
An agent that got a timer's order could not know whether its other relay still had a leader, so it asked for a second opinion.

So a booking was missed if the relays were dead as well as the controllers, and a booking on a rack had no timer at all. And nothing could hold a level: a freeze of the network for 5 s dropped a quarter of the site.

## The design

`Path` has four times: the hold, the slope at its end, a fall to the lowest cap, and a fall to the floor. One rule says when it applies: once the lease itself has run out.

Four times are enough for 32 bookings, because nothing rises with no leader. Only each server's first cap and first floor can matter, so the leader takes two minima.

| what was weighed | what was chosen, and why |
| --- | --- |
| A list of corners, of level against time | Two named falls. The agent knows its job's floor better than the leader does, and rows of one size pack into an array |
| Keep timers in the arming, and let the relay work out each server's times | The leader works them out, and sends them with the table. The relay then needs no halls, graces or rungs for them, so any scope works. And two relays' armings have no common order, so an agent would flip between them |
| Fall after 1.65 s with no leader, as relays did | Fall when the lease has run out. An agent's news is up to 1.25 s old when all is well, and a failover adds 1.1 s, so 1.65 s would fire in ordinary failovers. The lease already is the time that allows for both. Shedding begins 14.1 s ahead, so the 3 s are not missed |
| One even slope for every server, in place of the queue of turns | Not built. It would delete about 150 lines of `stagger.py`. But a guard would have to follow slopes, or dead agents would all fall at the end, and a hall's booking needs an order among servers anyway |
| Log ceilings on every site that rides through | Only under a minute's limit. Offers already count a cut-off server at its full draw, so ceilings would buy nothing but an entry every 5 s |
| With a minute's limit too, spread the booked caps along the glide | Shorten the ride-through as the booking comes near. The queue of turns then does the glide as it always did, with no second schedule to keep in step |

Rises did not become part of the path. [returns.md](returns.md) has why.

## What it costs

`bench/ride_through.py`, on `rated` with 12,000 servers, seed 975599:

| `ride_through_s` | offer in 1 s | in 2 s | in 10, 60 and 600 s | leader's CPU with a booking |
| --- | --- | --- | --- | --- |
| 0 | 19.75 MW | 19.79 | 22.24 | 0.098 cores |
| 60 | 19.75 | 19.79 | 20.87 | 0.098 |
| 600 | 19.75 | 19.79 | 20.87 | 0.090 |

The cost is all in the first step: 1.37 MW is what the worst 5% would have given by lapsing. With 60 s, the offer for 600 s could count that again, but shedding begins only 14 s before any deadline.

## What failed first

- **A cancel did not reach two of 20 servers** before the relays were restarted a second later, and they floored their jobs for nothing. Paths went out only with renewals. A relay now sends a lease at once to each server whose falls have moved. A push by the leader would have needed answers, and late answers make servers silent.
- **Frozen agents would all have taken their overdue falls as they woke,** with a leader alive, which is a step under a minute's limit. An agent that finds a fall overdue now asks for 0.5 s first.
- **Two tests of catch-ups failed because the target was met.** They cut every server off, and the paths then kept the glide. They now freeze the agents, which paths cannot beat.
- **After a ride-through with no relays, the offer was 0 for 10 s,** and with offers from the low end it was still 82% of the whole after 9 s. The baseline's doubt allowed for each unheard server having lost its power.
  To forgive that for any server that came back unchanged would have been a guess. Each report now has the lowest reading of the last 13 s, which bounds those seconds. The whole offer is back after 2 s, with a range of 2%.
- **A young site's glide counted on no lapse,** since an earlier leader might have given the longest grace. With half the servers silent it reached 122% of the limit. A new hold replaces the old one in the agent, so one flag in the report lets the leader drop that allowance, server by server.
- **The cancel of a large gang** still fell in one step when it was first stepped down, since only timed throttles were used, and such a gang is too large to be probed. No promise rests on that fall, so it now uses any throttle.

## What was not deleted

The queue of turns, the logged ceilings and the catch-ups stay, about 620 lines. They are how the leader chooses a path's hold, and what it must assume of a path that it cannot see. A path does not replace either.
What went is the relay's timers, its copy of the graces, the agent's second opinion on timers, the grace as a task, and the stairs' negative rungs.

## What a tester found

- **A new leader took the floors out of the paths.** A server that it had not heard had no rung, and the falls were worked out again only every 5 s. With controllers back before relays, and all lost again 1 to 3 s later, 20 servers drew 175% of the target.
  Unheard servers now get a floor whenever caps are not enough, and hearing one makes the falls stale.
- **Slurm lent no time to a job that a cut-off server had floored.** Loans follow the leader's list of affected jobs, and the leader took a silent server to be at its last level or its safe cap. It cannot know which falls that server has, so it now lists every job on one.
- **The simulator's check of paths looks only at caps.** A late floor shows only as a missed target.
