# Figures of releases 0.1.0 to 0.3.0

The manual's page on performance had come to mix four releases, and a reader could not tell which figures were of the product in hand. It now has [only those of 0.5.0](../docs/performance.md).
The older runs are here as they were written, with their misses. The leader has been rebuilt since, so none of them says how fast it is now.

Watts and settle times are simulated: a pause takes 0.2 s and a cap 2 s. The processes, sockets, disks and times are real. Unless a row says otherwise, the site has 12,000 servers and draws 38 MW,
many agents share a process, and the release is 0.3.0. All are from AMD EPYC virtual machines with Python 3.11, over loopback, on fresh seeds.
Each command is `python bench/` followed by the name given. **Bold** marks a [missed target](#misses).

## Unmodified jobs

`drills.py rated thin real queued real-calm`, at commit `8448c4e`, on seeds 842001 to 842005. Each drill had an 8-core machine to itself. In all but `real-calm`, the hottest 5% are cut off, a relay is killed,
the whole offer is taken, and the leader is killed just after the acceptance. A job fails the drill if it is stopped for longer than its hidden timeout, which is 3 to 30 s.
The table gives the range of the five runs. All 25 passed their checks, and no job timed out.

| | `rated` | `thin` | `real` | `queued` | `real-calm` |
| --- | --- | --- | --- | --- | --- |
| what differs | | jobs allow a tenth of the time | hardware worse than rated; agents, then every controller, killed | 0.4 s and 3 s of work queued on GPUs | 15 MW; no faults |
| deadline, s | 1 | 1 | 1 | 2 | 10 |
| offered and kept, MW | 18.09-18.10 | 21.92-21.93 | 15.75-15.81 | **12.26-12.38** | |
| target, MW | 18 | 21 | 15 | 14 | |
| request to acceptance, s | 0.50-0.87 | 0.29-0.73 | 0.27-0.54 | 0.22-0.85 | 0.40-0.53 |
| time to target, s | 0.49-0.84 | 0.39-0.74 | 0.46-0.65 | 0.68-1.09 | 1.47-1.74 |
| delivery, % | 104-106 | 102-104 | 108-114 | 106-130 | 100.9-101.1 |
| throughput lost, % | 39-41 | 50-53 | 35-42 | 23-34 | 20.1, against a target of 20.5 |
| ripple, MW | 0.19-0.30 | 0.14-0.19 | 0.14-0.26 | 0.21-0.32 | 0.13-0.16 |
| steepest rise, MW/s, against a limit of 1 | 0.71 | 0.71 | 0.72 | 0.96 | 0.71 |

Standby loss, with the measuring of stops, was 0.02% or less. The simulated servers share those cores with the leader, so a one-second acceptance has little time to spare.
If the confirmations come too late, an offer is refused when it is taken.

## Jobs that may be frozen

`drills.py fast firm calm halvard`, on the same commit and machines. The table gives the range of three runs, and all passed.
In `fast` and `firm` the leader is killed just after the acceptance, when the order has already gone out.

| | `fast` | `firm` | `calm` | `halvard` |
| --- | --- | --- | --- | --- |
| event | 6 MW in 1 s | the whole 1 s offer | 6 MW | 6 MW in 10 s |
| leader killed, 5% cut off | yes, and a relay killed | yes, and a relay killed | no faults | yes |
| offer, MW | | 24.53-24.54 | | |
| request to acceptance, s | 0.14-0.25 | 0.30-0.39 | 0.26-0.32 | 0.20-0.29 |
| time to target, s | 0.21-0.26 | 0.42-0.45 | 1.67-1.72 | 1.55-1.61 |
| delivery, % | 108.5-111.0 | 101.3-101.9 | 101.2-101.3 | 101.4-101.6 |
| throughput lost, % | 7.7-8.3 | 58-60 | 3.94-3.98 | 7.6-8.2 |
| recovery, s | 11.9-12.8 | 45-49 | 8.8-9.0 | 13.0-13.6 |
| targets | 0.5 s; delivery 115% or less | 22 MW | 4.2% lost; delivery 100-103%; 15 s | kept |

### Against 0.2.0

`fast` ran on both versions in turn, alone on a 32-core machine, with the hold cut to 5 s and a ramp limit of 5 MW/s. The table has every run.

| | 0.2.0 | `d33c77e` |
| --- | --- | --- |
| request to acceptance, ms | 77, 84, 90 | 84, 82, 92 |
| time to target, ms | 170, 194, 195 | 178, 178, 172 |
| delivery over those 5 s, % | 123, 117, 118 | 124, 126, 128 |
| leader, cores | 0.17, 0.18, 0.18 | 0.19, 0.19, 0.20 |
| relays, cores | 0.93, 0.91, 0.97 | 0.83, 0.82, 0.87 |

**`campus` has no clean run on 0.3.0 or later.** It fills a 32-core machine. An earlier commit did not finish in 200 s in two runs of three, where 0.2.0 passed all three.
With a stricter warm-up, neither 0.2.0 nor `c281dbe` became steady in three runs each.

## Figures

These, and the sections below, were measured on 0.2.0 (commit `a6df506`) unless marked, on a 32-core machine. Some ran side by side, at up to 26 busy cores.
Each is from one run of its command. Pairs are median / worst within that run.

| what | target | measured | command |
| --- | --- | --- | --- |
| request to acceptance, under 500 status reads a second | p99 150 ms | **p99 183 ms** of 100 events; slowest 196 ms | `acceptance.py` |
| leader killed, to the next acceptance, 5 faults | 1 s | 371 / 434 ms | `failover.py --no-etcd` |
| leader frozen, 5 faults | 1 s | 649 / 825 ms; 73 leases ran out over the 10 faults | the same |
| every API limit at once: five events of 6 MW in 1 s | accepted and kept | accepted in 616 / 752 ms; all kept | `limits.py` |
| elections and lapsed leases in that run | none | no election; **29 leases** | the same |
| 500 servers and a relay added and 200 removed, during an event | event kept, no lapse | applied in 1.7 s; kept; no lapse | `inventory.py` |
| checkpoint manifests committed | 1,000 a second | **121 a second** | `manifests.py` |
| an event's answer meanwhile | no later | **177 ms**, against 98 ms | the same |
| agent and guard together, with no devices | 60 MB, 0.3% of a core | 59.5 MB, 0.14% | `footprint.py` |

Eight cores are too few for these. There, `8448c4e` accepted with a p99 of 358 ms, committed 31 manifests a second against 0.2.0's 55, and took a median of 0.4 to 1.1 s from a killed leader
to the next acceptance in three runs, against 0.7 to 1.0 s. Neither version finished `limits.py`: `8448c4e` lost its leader under the flood, and 0.2.0 did not recover in time.

### Measured only on 0.1.0

These predate encryption. The relays and the leader now use about two thirds more CPU.

| what | target | on 0.1.0 | command |
| --- | --- | --- | --- |
| request to the last agent, 10 orders | half of etcd's | **111 / 120 ms**; etcd 70 / 124 ms, or 29 / 62 ms pooled | `fanout.py` |
| steady CPU of controllers and relays | a quarter of etcd's | 0.18 + 0.56 cores; etcd 12.0, or **1.4 pooled** | the same |
| leader killed, to the next acceptance | half of etcd's | **194 / 237 ms**; etcd 340 / 474 ms | `failover.py` |
| leader frozen | the same | **559 / 585 ms**; etcd 292 / 313 ms | the same |
| samples over target + 3% in 30 minutes, with 16 leaders killed and 5% cut off | none | 0 of 72,000; the highest was 100.3% | `soak.py`, on a busy machine |
| false elections, and the largest controller's memory, in that time | none; no growth | 0; 99 to 102 MB | the same |

etcd is Debian's, with five members and no TLS. Each node has a lease, renewed once a second, and a
watch, over gRPC from Go. It has a connection for each node; "pooled" puts 1,000 nodes on one, as if
through a proxy that costs nothing. Each figure is from etcd's better arrangement. For failover it has a
50 ms heartbeat and a 250 ms election timeout, and its writer asks every survivor each 20 ms.

## Misses

| miss | cause |
| --- | --- |
| `queued`: 12.3 MW | an offer must still fit after a failover, which takes about 1 s of the 2, and the queued work takes 0.4 s more. Asked for outright, 14 MW was accepted and kept in two runs of two |
| `frozen` fails: its event is refused | the leader is frozen before the request, and the failover leaves 0.1 s of the deadline. Only a standing reserve would help |
| manifests: an eighth of the target | each shard costs two TLS handshakes, and each copy a new file and an fsync; the stores used 5.9 cores. 0.1.0 gave about 800, and another run since encryption gave 460; that spread was not traced. Jobs that save every half hour need 7 a second |
| acceptance: p99 183 ms | not traced; 0.1.0 gave 123 ms. The median was 100 ms for a deadline of 1 s, and 34 ms for 10 s |
| 29 leases lapsed, so `limits.py` failed (seed 146804) | not traced. The count does not say whether they lapsed under the flood, or earlier beside the other benchmarks |
| `campus`: the leader took 0.64 cores | not traced; 0.1.0 took 0.46, on a machine that it did not saturate |
| last agent, on 0.1.0: 1.6 times etcd's time | relays and packed agents, in Python, pass an order for each server; etcd sends one value to all |
| CPU, on 0.1.0: half of pooled etcd's | our relays are counted and its proxies are not |
| killed leader, on 0.1.0: 0.57 of etcd's time | our time includes shedding and the agents' confirmation |
| frozen leader, on 0.1.0: 1.9 times etcd's | the election timeout is 300 to 600 ms; a killed leader is noticed sooner only because its connections close |
| throughput lost, up to 1.45 times the bound | most of the gap is empty servers, which the bound switches off. With them left on, it is at most 1.10 times |

## Simpler policies, where jobs may be frozen

The policies have the same advantages as [in the manual](../docs/performance.md#against-simpler-policies). The bound is static, from the true profiles.

### Throughput lost

From `work_lost.py`. The `calm` column is from one seed on 0.1.0, and runs none of the product's code. The random sites have 1,200
servers and run in the [simulator](../docs/simulator.md); their figures are multiples of the bound, as median / worst of five.

| | `calm` | other mixes | a few precious jobs | wrong profiles |
| --- | --- | --- | --- | --- |
| bound | 3.70% | 1 | 1 | 1 |
| bound, with empty servers left on | 3.88% | 1.18 / 1.32 | 1.18 / 1.33 | 1.20 / 1.31 |
| wattlease | [above](#jobs-that-may-be-frozen) | 1.22 / 1.35 | 1.23 / **1.45** | 1.24 / 1.36 |
| cap by priority | 5.2% | 1.8 / 2.3 | 3.5 / 20 | 2.5 / 4.3 |
| pause by priority | 6.5% | 2.7 / 7.3 | 2.2 / 12 | 1.9 / 2.4 |
| uniform cap | 10.7% | 3.4 / 5.4 | 60 / 552 | 4.1 / 4.7 |

Caps could not deliver the drop on 7 of the 15 sites, which are left out of the two cap rows. On 0.1.0 and other seeds, our worst
was 2.19. No server is cut off here: with 5% cut off, `fast` and `halvard` lost more than pausing by priority does in `calm`.

### Megawatts on offer

From one run of `offer.py`, with the hottest 5% cut off. Ours is promised beforehand, and was then kept
while the leader and a relay were killed too.

| within | a pause takes | wattlease | either cap policy | pause by priority | checkpoint, then pause |
| --- | --- | --- | --- | --- | --- |
| 10 s | 0.2 s | 26.5 | 8.5 | 25.8 | 0.08 |
| 2 s | 0.2 s | 24.6 | 8.5 | 25.8 | 0.02 |
| 1 s | 0.2 s | 24.5 | 3.8 | 25.8 | 0.02 |
| 1 s | 0.5 s | 23.9 | 3.8 | 25.8 | 0.01 |
| 1 s | 1 s | 11.3 | 3.8 | 25.8 | 0.01 |

Freezing jobs by priority, with hindsight and no promise, reaches a little more than our one-second offer.
With quick pauses, our offer is over twice what capping or checkpoint-first pausing reaches.

With every job set to `pause = "never"` and no faults, one drill was offered 0.35 MW within 1 s, and 9.3 MW within 10 s.

An offer allows time for the order to arrive, and counts only the part of a pause that settles in the
time left. So one-second pauses cut the one-second offer by more than half.

## Scaling

![Time to target, leader CPU and leader memory, by number of servers](scaling.png)

From `scaling.py`: 16% of the power within 2 s, with the leader killed and 5% cut off.
Each size ran once; the largest is `campus`, which saturated the machine: 72,065 leases ran out, with only 6,000 servers cut off.
Its target for the leader is 0.5 cores and 1 GB.

| servers | 1,200 | 12,000 | 120,000 |
| --- | --- | --- | --- |
| leader, mean cores | 0.11 | 0.19 | **0.64** |
| leader's memory, MB | 85 | 125 | 550 |
| relays, cores | 0.13 | 0.97 | 10.0 |
| simulated agents and guards, cores | 0.4 | 2.3 | 17.2 |

At 120,000 servers the agents and relays fill one machine. Those spread over machines, but the
leader does not: its busiest second took 0.82 of a core.

## On separate machines

These figures date from release 0.1.0, which did not encrypt the cluster's traffic, and which failed over more slowly on slow disks than [later ones](../docs/controllers.md#figures). All runs used AMD EPYC virtual machines with 4 GiB a core and an MTU of 1,500. Their traffic passed through tunnels that use the same cores, so it is slower than on a real network. Speed varies between runs, and by up to a factor of 2 between machines.

### Scale

Each figure is the worst of its runs, on seeds from 1, with `prepare --agents-per-process` as shown. Every run kept all six promises, with the leader killed and 5% of servers cut off.

| | `halvard` | `fast` | `campus` |
| --- | --- | --- | --- |
| runs | 2 | 5 | 5 |
| agents a process | 1 | 1 | 2,000 |
| agent and guard processes | 24,000 | 24,000 | 120 |
| request to acceptance | 167 ms | 88 ms | 281 ms |
| time to target | 1.93 s | 0.30 s | 0.33 s |
| delivery, range | 101.2% | 104.6-107.8% | 105.2-105.7% |
| leader, mean and busiest second | 0.15, 0.33 cores | 0.16, 0.34 cores | 0.38, 0.56 cores |
| leader's memory | 106 MB | 106 MB | 418 MB |
| all relays | 0.8 cores | 0.6 cores | 5.7 cores |
| all machines but the clients', with the tunnels | 17 cores | 16 cores | 41 cores |

| machines, as count × cores | `halvard`, `fast` | `campus` |
| --- | --- | --- |
| controllers | 5 × 2 | 5 × 4 |
| stores | 6 × 2, with two relays each | 12 × 1 |
| relays | | 30 × 2, four each |
| halls | 6 × 8 | 30 × 2 |
| clients | 1 × 1 | 1 × 1 |

`halvard` and `fast` ran with `halls = 6` in place of 3. A server's forked agent and guard take about 12 MB together, so a hall of 4,000 does not fit in 32 GiB.

### Faults

The site was a tenth of Halvard, with a ramp limit of 0.2 MW a second: 1,200 servers, each agent and guard in its own process. Five controllers, four stores, two relays, three halls and the clients each had a machine. Long jobs checkpointed every minute, two short jobs arrived every 4 s, and a move was asked for every second. Deadlines were 1 to 10 s, and some events took the whole offer.

| fault | within the budget | result |
| --- | --- | --- |
| two controllers cut off, both ways or one way, the leader among them too; also with a relay and a store | yes | all kept |
| a relay's packets to the halls lost | yes | all kept |
| the leader cut off from the relays only | yes | all kept; it resigned after 1.5 s, and no lease lapsed |
| power loss on each controller in turn, and on a store | yes | all kept |
| the leader's machine and a store's replaced by empty ones | yes | all kept; the controller caught up 0.5 s after it started |
| the leader's disk full; a store's disk full | yes | all kept; the controller exits until there is room, and then rejoins |
| the leader's clock an hour forward, then an hour back, inside a window | yes | all kept |
| 20 disk operations a second on every controller, with the leader killed; on every store | no | all kept; acceptance took up to 643 ms. One failover took 8.3 s and four elections, and that event's delivery was 134% |
| 3% loss, with duplicates and reordering | no | all kept |
| no quorum for 16 s; power loss on all five controllers; on all four stores | no | all kept; no acknowledged copy was lost |
| a hall, a relay and the leader cut off together | no | all kept; a baseline stated meanwhile was 0.65% too high, which fails the drill's 0.5% check |
| every controller's clock a minute forward, inside a window | no | all kept; the window was held to its end |
