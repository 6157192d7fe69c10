# Fifty sites and 511,200 servers

## The question

`nation` asks one site of 150,000 servers, 28 of 12,000 and 21 of 1,200 for 700 MW in 10 s. One site of 12,000 takes 2.75 of our cores, and [the largest took 134](gigawatt.md), so one machine cannot hold it. We ask of more machines:

- Does the fleet accept and keep the event, when its largest site answers ten times more slowly than the others and then loses its leader?
- Is no more than 18.5% of the work lost, by the plants? By the sites' own prices and the last `gigawatt` run, we expect 17.5 to 19%.

The largest site keeps its layout of 134 cores. Traffic between machines costs much CPU, so each site of 12,000 has one machine of 8 cores. Six more share the small sites. With 3 × 2 cores for the fleet's controllers and 4 for the clients, that is 414 cores on 65 machines.

## What smaller runs answered first

Three stand-ins each took the place of one part. Every figure is from one run on a busy machine.

| what was real | what stood in | what it showed |
| --- | --- | --- |
| A leader of each of the three sites, in virtual time | Arrays, for the servers | What a poll costs, and each site's true floors and prices |
| The fleet's three controllers and the drill's clients, as processes | One process with TLS on all 208 of the sites' addresses. It gave those floors and prices, and confirmed a hold in 0.15 to 0.5 s, or after a stall of 2 s at the largest site | The talks, and the fleet's CPU |
| A controller of 150,000 servers, as a process with half a core | Arrays behind real links | How long polls and shares wait |

The fleet's leader took 0.16 of a core at 50 sites, and 0.53 in the second of the acceptance. The clients took 0.2 of a core and 570 MB. The prepared folder has 22 MB, and is made in 6 s. The split takes 428 MW from the largest site, and about 10 MW from each site of 12,000. The event is urgent, so it needs no cover, but the site that is cut off counts at its peak.

### A poll cost the largest site too much

Each poll made a status and one floor afresh. That is 8 ms at 12,000 servers, but 65 ms at 150,000, and 100 ms in an event. Polls shared the lane of status reads, which gets 10% of the leader's time. On machines that are three times slower, one poll a second would need 20 to 30%. A slow answer also makes the client send copies, and each copy made another floor. By that arithmetic the site would have stayed out of reach; we did not run the old code so.

| option | what follows |
| --- | --- |
| Poll a large site less often | It would seem silent between polls, and copies would still cost as much |
| Keep a status for seconds | The fleet gives cover back on the strength of a site's power, which must therefore be fresh |
| **Fresh power, baseline and shares in every answer; the rest renewed at a pace set by the site's size** | Chosen. Hints take about 2% of a leader's time, however often it is asked |

Polls also got a lane of their own, so that no reader of the page can make a site seem cut off. With half a core and four status reads a second, all 40 polls were answered. They took 0.7 s at most at rest, and up to 3 s while the site shed.

The same arithmetic explains the slow status reads of `gigawatt`. A status was kept for 0.1 s, but making one closed the lane for longer than that, so each read that waited made its own. Up to 16 now share one.

### The fleet hurried a slow site, and then gave up on it

The first split includes the site that has just been cut off, so there is always a second. That asked the largest site for a new hold, 0.1% deeper, and waited for it again. Meanwhile every site that took over 0.1 s was sent copies, on new connections.

Three changes went in together. A site that was slow keeps its hold if that loses under 2% more work. A copy is sent only after 0.4 s. A share is not sent again while its last call is still being tried. With the fleet's controllers on one core beside two busy loops:

| | acceptance | requests that carried a share |
| --- | --- | --- |
| before | 4.2 s | 890 |
| after | 2.8 s, of which the largest site took 2 | 184 |

The fleet also refused once a site that it needed had said nothing for 3 s. That counts from the last poll, so a site that took just over 2 s to shed could cost the event. Such a site now gets half the deadline, up to 5 s. The price is that a refusal comes up to 3 s later when a site really has just been cut off.

### The rig

| what was wrong | the change |
| --- | --- |
| A fault that waited for an acceptance read the API, and fired 6 s late in `gigawatt` | The clients also send a datagram. The fleet's leader was killed 4 ms after the answer |
| A machine whose controller was busy for 0.5 s found no leader to kill | It goes by that controller's last answer |
| Each hall kept every server's draw four times a second: 20 MB for one hall of `gigawatt`, and so about 270 MB for `nation` | The check needs only to know which of two levels a draw is over, and few servers cross one between looks. A site of 12,000 now writes 0.4 MB |
| To compare clocks, every machine asked the leader for 50 statuses | It reads the time stamp on a controller's answer to `/liveness`. On one machine the error fell from 2 ms to 0.3 ms |
| The clients waited for all sites to be steady in the same second, and for each only as long as its size allowed | Each site must have been steady, and be a member. So small sites' machines can start minutes later |

One wrong turn: a copy of `nation` at 1/28 of its size never reached its event. Its smallest site had its ramp limit scaled down too, and was still measuring its jobs' stops after 500 s.

## The first run

This was `80c0100c`, on seed 518207. **It passed every check, but lost 26.3% of the work.** The fleet accepted in 1.5 s, both leaders were killed within 15 ms of that, and the fleet's leader took 0.17 of a core. The smaller sites that we looked at lost 10.5 to 10.9%, as their prices had said. But 256,297 leases lapsed at the largest, which fell to 617 MW and lost about 47%.

Its new leader had a full core's work for 8 s, and then resigned. We reproduced that on one machine with three real controllers, 150 real relay cores and arrays for the agents. Busy loops on the controllers' cores slowed them down. There were three causes.

- **Digests fed on themselves.** A digest repeats every reading that has not been acknowledged, and a relay with news sent one every 83 ms. So a leader that was behind got more to read, and fell further behind. At a site of 50 relays or more, news now waits while a digest is unanswered. After three such digests only one a second is sent.
- **The leader blamed the relays for digests that it had put aside** until the end of a round. It now judges their silence only between rounds.
- **A new leader renewed no lease under a limit until its first plan.** That keeps a broken planner from holding leases up. But here the roll call and the first plan took 3.8 s, and leases begin to lapse about 2 s after a leader dies. An allowance for each term would let leaders that keep failing renew for ever, so it counts from the last round that any leader finished.

The table has the least time that was left of any relay's grant, in one run each. Leases begin to lapse under 2 s.

| the controllers have | before | with the first two mends | with all three |
| --- | --- | --- | --- |
| a whole core | | | 3.8 s |
| half a core | -3.4 s, and an extra term | 0.4 s | 2.8 s |
| a third of a core | -12.8 s, and two resignations | -5.0 s, and an extra term | -1.2 s, and four extra terms |

The lent machines answered the hold in 1.1 s, where these three took 1.0, 1.7 and 1.8 to 2.3 s.

One fault remains. A raise expires 0.3 s after its round began, and a slow leader's plan takes about that long. With half a core, 79 to 98% of the raises came too late, and with a whole core none. So a slow leader gives back too little of what it shed at first, and climbs slowly afterwards: 2.4 MW/s in this run, under a limit of 15.

## The second run

The question was the same, now with the three mends. Sites of 12,000 had peaked at 3.6 cores, so their machines and the small sites' got 6 cores each: 346 in all.
`797dc113` passed and [met its target](../docs/fleet-drills.md#measured). Lapses fell from 256,297 to 7,500, and the work lost from 26.3% to 17.2%.
These were other machines, and the first run's had an older processor. So only the table above shows what the mends gain by themselves.
