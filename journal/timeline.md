# An event's timeline

## The problem

24 frozen agents slowed an answer to 635 ms, and no page, report, log or metric said why or named them.
[The first table of where the time goes](where-the-time-goes.md) had needed a script that wrapped twenty methods from outside.
The leader is on a core for nearly all of a large site's answer, so whatever it does to time the answer also lengthens it.

## Timing the servers

The leader's table has only each server's newest report, and a renewal overwrites it within a second. So the time of a confirmation is known only from the digest that brought it.

These are from commit `37f277f2`, before slices were deleted. They are at 300,000 servers, with 5% cut off and 274,900 ordered, on the leader of `bench/leader.py`. They are the thread's CPU on a crowded machine, where the whole answer took it 0.88 to 1.01 s.

| | before the answer | afterwards | longest later step | runs |
| --- | --- | --- | --- | --- |
| read each digest as it comes | 95 ms | 85 ms | 1.3 ms | 1 |
| **keep its bytes, and read them after the answer** | **3.3, 3.4 and 5.3 ms** | 82 to 90 ms | 6.5 to 9.2 ms | 3 |

The second was taken. Reading 50,000 rows at once is cheaper for each row than a digest at a time, so putting it off also halves the total.
Its price is memory: 81 bytes for each report, up to 80 MB, after which the reading begins anyway. At 12,000 servers the figures are 0.4 ms before the answer, and 6 to 8 ms after.

Those figures leave out what the kept bytes cost the allocator. So the commits before and after were also run in turn on an idle machine, on one seed:

| the leader's CPU at 300,000 servers, ms | without | with |
| --- | --- | --- |
| until the answer | 542, 504, 465 | 496, 523, 525 |
| in the 5 s after | 2,809, 2,487, 2,651 | 2,605, 2,723, 2,562 |
| in 2 s at rest | 981, 942, 946 | 992, 1,162, 1,004 |

The first two rows show no difference beyond the runs' own spread. At rest all three runs were higher, by a median of 6%, though the hooks themselves take 4 to 5 ms a second there, which is 1%. That gap is not traced.

**The price of waiting:** a leader that dies within about 0.3 s of its answer takes the servers' times with it, and several drills kill it at just that moment. The times up to the decision are in the answer's own entry, and so survive.

## Adding up parts of a site

Quantiles cannot be added, so a table of servers gives counts: one histogram of when relays heard the confirmations, in steps of 2%; a coarser one for each relay; and its five slowest servers.
A test holds the sum of three random parts of a site equal to the tally of the whole. The causes are worked out from the sum alone, so whoever adds them needs no array by server.

A server has two times. The steps use the one at which its relay heard it, so that a leader's backlog shows as the gap between "90% confirmed" and "enough confirmed".
The blame uses the one at which the leader knew, so that a slow link from a relay counts against that relay.

## Naming the cause

- **A step has one `now`,** and at 150,000 servers judging and planning take 300 ms inside steps. The host therefore lends the leader a stopwatch, which only timelines read. It also gives the thread's CPU time.
- **A busy leader would pass for slow servers.** In the first table the leader saw enough at 1,565 ms and the last server had lowered at 1,430, though the tail held nothing up. So a leader that is on a core for over 80% of a wait is named first.
  A leader that is starved of cores escapes that test. A drill shows it, as time with no core.
- **A slow disk under the leader often delays nothing.** The followers' disks make a majority without it. It is blamed only if the commit came after it, and the test has to kill a follower to make that so.
- **A dead hall is not its relay's fault.** A second relay reaches the servers of a slow one, so only those that confirm late count against a relay, and not those that never do.
- **Servers that were already silent are left out.** Otherwise a site with one dead server would never have "all confirmed".

On real processes with 96 servers, a relay that was frozen just before the request was named in each of three runs, for 115 to 147 ms.
At 12,000 servers on crowded cores it was **not** named, in one run: the other relays' servers took as long as its second needed to take over, and the cause was given as the servers as a whole.

## The metrics

Counters in the leader's memory would start again in each term, and differ between controllers. So the ledger sums the timelines as it applies them, and every controller gives the same histograms.
The dashboard's queries were run against a real Prometheus that scraped a local cluster. It has not been opened in Grafana.

## In a drill

The daemons hold no code for this. A helper process reads `schedstat` and `stat` in `/proc` around each request, so that the clients' own process stays free.
That gives the time on a core and the wait for one to within a scheduler's tick, but the kernel's share only in ticks of 10 ms. Delay accounting for disks is off by default, so a process counts as on disk when a sample finds one of its threads so.

One run of 12,000 servers, on 20 cores that other work shared, for 6 MW in 10 s:

| | took | limit |
| --- | --- | --- |
| answer | 154 ms | 15 ms |
| orders had left | 41 ms | |
| half, 90% and all of 10,239 servers had confirmed | 125, 157, 169 ms | |

| | computing | kernel | disk | no core | idle |
| --- | --- | --- | --- | --- | --- |
| leader, for the whole answer | 65% | 6% | 0 | 25% | 4% |
| 12 relays, from the orders to 90% | 16% | 3% | 0 | 60% | 21% |
| 40 processes of agents, the same | 11% | 3% | 0 | 48% | 39% |

The first table also had when relays took their tables and finished pushing them. That needs two more times in a digest, and is not built.
