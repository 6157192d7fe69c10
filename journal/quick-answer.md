# From a request to its acceptance

**Problem.** An event of 6 MW in 1 s, at 12,000 servers, was answered in about 100 ms. Our first version took about 60, and sockets and disks would allow about 13.

## The timeline

I wrapped the leader's and the relays' steps in a running cluster. These are medians of ten events, on 32 slow cores, with the [running sum](running-sum.md) already in.

| ms after the request | |
| --- | --- |
| 3 | the leader has the request, confirmed by a quorum |
| 8, 13 | it has looked at the site, and taken a sample for the baseline |
| 19, 30 | it has admitted the event, and made a plan |
| 34 | the relays have their tables. To make and send those took 3 ms |
| 57 | the last order has been pushed |
| 85 | the answers cover the target |
| 92, 95 | the acceptance is committed, and the client has it |

So a third is the leader's work before any order leaves, and over half is the trip to the servers.

## Options for that third

| option | verdict |
| --- | --- |
| Keep a ladder in the relays, and send one small trigger | It would save the 3 ms of tables, for a second protocol with its own rules for voiding. Not built |
| Admit from what the last round worked out | The answer would rest on a view up to a round old, with another deadline. Each scope and length of window would need its own |
| Do less before the orders | Chosen: no prices and no sample. It serves every urgent event, whatever else is promised |
| Send pauses from a ready ladder, and judge while they travel | Chosen too. The judging hides behind the trip, and there is still only one way to admit an event |

| each change alone | the leader's CPU until its first orders have left, with arrays for servers, on a busy machine |
| --- | --- |
| before | 15.4 ms |
| a first shot with no prices, and no sample | 10.1 ms. On the cluster above, the sample had taken 4 ms, and the plan and its orders 13.7 where the shot takes 4.6 |
| a head start from the ladder | 0.9 ms |

The sample could go because rounds now keep the baseline fresh whenever power moves. An answer and an offer so state the same baseline.

The ladder costs 10 ms every 1.4 s at 12,000 servers, which is 0.7% of a core. It is the reserves' own `Ladder`, so one rule ranks jobs for both. A site on which a job starts or ends
every second will seldom have one standing, and then gets the first shot. Sites of under 2,000 servers keep none.

A round that falls due while an answer waits is put off by up to 50 ms. I did not time that by itself.

## End to end

On the same 32 cores, with the relays' own changes too, the first shot alone gave medians of 62 and 65 ms, of six events each. In another run every second event had a head start: 88, 56, 57, 51 and 51 ms with it,
and 176, 151, 83, 72 and 67 without. That run's host was busy at first. The ladder also needs about half as many orders for the same drop (2,043 against 3,802); I did not trace why.

With the head start, the relays have their tables at 7 ms. The leader is judging until 25 ms, and has its sum ready at 40. The answers cover the target at 48, and the commit and the reply take 8.
So the leader and the trip now take about as long as each other, and the target of half the first version's time is missed. The next steps are to keep the sum's terms with the ladder, and to skip the first shot where the ladder was enough.

My first two benchmarks of the head start and of the failover measured neither. They asked again 2 to 4 s after a cancel, when the site was not yet at rest.

## After a failover

With the leader killed, the answer took 644 ms, of which 220 were the roll call and 250 a second trip with the orders. My first idea was only to judge sooner, while the roll call ran.
But both trips are limited by the CPU of relays and agents, so the orders would have queued behind it. The roll call has to wait, and then the orders are its first part.

A server that has not answered this leader counts as running with no cap, since the last leader may have raised it. On a site at rest that is what it does anyway, so nothing is lost.
Under a limit it would make the plan pause far too much. So the roll is called first unless the relays show 94% of the servers leased, and either free or empty.

With the leader killed and no other load, a 10 s event then took 253, 235 and 209 ms, against 241, 257 and 251 with the roll call first. Frozen, it took 344, 338 and 662, against 417, 402 and 376.
These were separate runs, so the gain is at most a few tens of milliseconds. Quicker relays, on a quieter host, had already cut the roll call from 220 ms to 80. Of what is left, 70 ms pass before the relays have the new leader's table, and 90 more before its first orders.
