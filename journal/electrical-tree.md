# The electrical tree

## The problem

A site could name only halls and racks. Halls were the index of every array by scope, and racks had been added beside them: `is_rack`, `Limit.outer`, `Limit.rack_hall`, and at most ten events on racks.
A campus is sold by its feeds, and is oversubscribed by its rows. Neither could be described, and a rack on two feeds fits no tree.

## What was chosen

**Sections.** A section is the racks of one hall that are on the same feeds. Every hall and feed is a sum of whole sections, so one `reduceat` and one sparse product give them all, whatever overlaps.
On a site with no feeds the sections are the halls, so every sum is made of the same additions as before. Relays tally by section, so a feed's seconds are filled in after an outage as exactly as a hall's.

**One distinction, in place of two kinds.** The site, halls and feeds are *recorded*, and rows and racks are not. To record rows too was rejected by count, and not tried:
300,000 servers have 750 rows, and each recorded scope costs every sample a bound of its own, and every follower its free spans each second.

**Holds stay by hall.** A feed's seconds are free while none of its halls is held down. A job that an event has sent away counts in a feed's load only if the feed has its whole hall. Otherwise it counts as gone, which makes a later drop deeper and never shallower.

**The log needs no tree.** An event's record has the feeds and halls that its scope lies in and meets. Stacking, claims and the settlement go by that, through one function, `added_up`.
Drops in scopes that overlap in part are added, which can stack too much and never sells a watt twice.

**Prices.** Nested scopes keep the highest price, which one sweep finds. Scopes that overlap in part pay the sum, found by the sweeps that gangs across halls already needed.

## Ratings

A rating is a `Limit` that only the governor sees. It is not in the agenda, since `wattlease check` has shown that safe caps keep it. Power may pass a target by 3%, so its target is that far under it.

Each limit costs the planner passes over all the servers. By peaks alone every rating of an oversubscribed site could bind, so a test by peaks selects nothing out. The keeper therefore caps each job a little over its usual peak, and plans only for the ratings that even those caps would not keep.
It takes the most overloaded first. Past the planner's most, fixed caps share a rating evenly.

## What it costs

The mean governing round of `python bench/tree.py`, in ms, from one run each on a busy machine. At 300,000 servers there are 8 feeds and 750 rows, and a round is due every 900 ms.

| | 12,000 servers | 300,000 servers |
| --- | --- | --- |
| no scopes | 16 | 248 |
| feeds and rows | 14 | 265 |
| every row rated, loosely | 26 | 586 |
| 10 ratings bind | 45 | 616 |
| every rating binds | 81 | 645 |
| a limit on the site | 16 | 423 |
| limits on two feeds that overlap | 22 | 619 |
| limits on 10 rows | 56 | 1,245 |

So the tree is nearly free, and each limit that the planner gets is not. The cost is spread over levels, prices and bounds, with no one place to mend.
`most_unrecorded` therefore shrinks as the site grows: 27 rows or racks at 12,000 servers, and 10 at 300,000, where ten promises on rows already overrun the round.
The larger site was timed before rows came to be summed over their own servers only.

Under limits on two overlapping feeds at 12,000 servers, the share of work lost was:

| cut | summed prices | highest price |
| --- | --- | --- |
| 10% | 1.63% | 2.05% |
| 20% | 5.31% | 5.64% |
| 35% | 14.08% | 15.46% |

The sum takes 40 to 70 ms to solve, against 13 to 35.

## Same seeds, same orders

Seven kinds of random run were played before and after, and compared by the hashes of their orders and their records: 42 of 42 were the same, and 28 of 28 after the merge with other work.
Two first attempts changed no decision and still changed the orders of 3 runs in 29, since the size of the log decides when it is compacted, and so when controllers wake:

- Samples of racks were kept by scope. A second event on a rack then had 15 more points in its trace. They are kept by promise.
- A schedule's answer stored two more fields, both empty. They are left out when unused.

## What went wrong

- **A job never started in a full rack.** The cover for its launch included the other servers' unproved caps. Each lowering made them unproved again, so four servers cycled between 4,650 and 5,800 W for as long as they were watched, with the fourth job waiting.
  A rating now covers the launch alone, and waits for the other caps to be proved. The job then starts within 8 s. A standing limit on a hall of four servers still has this cycle.
- **A job never came back from a probe's throttle.** To lift a throttle needs room for the cap that it hid to have failed, and the other jobs had that room. An event ends, so it had never mattered.
  While any job under a rating is paused or throttled, the aim now leaves that room, as far as caps can give it. The simulator had missed this, since it excuses any job whose `why` names a rating.
- **Time limits stand still under a cap,** and a rating may never lift its cap. So they run down at the least speed that the cap allows, and no booking counts on them.
- **A rated row's baseline had the power that its rating withheld** whenever its hall was held down: 27.9 kW against a true 23.1 at most. A mixed run found it.
- With a rating 3% over the safe caps, the last job of 4, 8 or 20 servers never launched, since a launch is not throttled and its cap may fail. At 12% it did. The manual asks for about 10%.
