# Where the time goes

The newest measurement comes first. All watts are simulated.

## After the change to one lever

This compares `9be9a608`, which has [one lever](one-lever.md), with 0.6.0 (`427082b1`), which had slices. Other changes lie between the two commits, so not every difference is the lever's.
The site has 12,000 servers. The change was not timed at 150,000 here.

The two commits ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores and no other work. Each had its own environment, with the native module.
One run was three drills side by side, each on ten cores of its own and on a new seed:

    taskset -c 0-9 wattlease drill rated.toml --seed $RANDOM --out DIR

`rated` takes the whole 1 s offer. 5% of the servers are cut off and a relay is killed just before the request, and the leader is killed once it accepts.
`queued` does the same with 2 s, on programs that keep their GPUs busy after a stop. `calm` asks for 6 MW in 10 s, with no fault.

All 18 drills passed. Each figure is a median, with its range in brackets. The host was busy during the first run of each commit, which gave its slowest answer in all three scenarios.
The virtual cores then waited 553 s (0.6.0) and 112 s (the lever) for real ones, against at most 20 s in the other runs.

### The stages

| | 0.6.0 | one lever | limit |
| --- | --- | --- | --- |
| **`rated`: offer, MW** | 4.93 (4.91 to 5.01) | **19.75** (19.74 to 19.76) | not counted |
| answer, ms | 202 (175 to 420) | 344 (282 to 414) | 15 (14 to 17) |
| time to target, s | 0.31 (0.29 to 0.34) | 0.38 (0.33 to 0.39) | 0.2 |
| delivery, % | 152 (151 to 158) | 102.6 (102.6 to 102.7) | 100 |
| throughput lost, % | 12.2 (11.9 to 12.9) | 44.2 (43.8 to 44.6) | |
| return, s | | 30.8 in all three | 18.8 |
| recovery, s | 5.6 (5.6 to 5.7) | 26.8 (26.7 to 27.5) | |
| steepest ramp, MW/s | 0.71 (0.70 to 0.86) | 0.83 (0.83 to 0.86) | 1 |
| leader, cores | 0.25 (0.25 to 0.30) | 0.21 (0.21 to 0.24) | |
| slowest 1% of status reads, ms | 39 (31 to 94) | 30 (28 to 37) | |
| **`queued`: offer, MW** | 5.15 (5.11 to 5.16) | **19.78** (19.71 to 19.78) | not counted |
| answer, ms | 219 (169 to 349) | 298 (263 to 554) | 15 (13 to 24) |
| time to target, s | 0.31 (0.28 to 0.35) | 0.37 (0.32 to 0.42) | 0.2 |
| delivery, % | 128 (124 to 129) | 101.9 (101.8 to 101.9) | 100 |
| throughput lost, % | 11.9 (10.2 to 12.5) | 42.7 (42.6 to 43.2) | |
| return, s | | 30.6 (30.3 to 30.8) | 18.8 |
| recovery, s | 10.5 (8.8 to 15.4) | 26.8 (26.6 to 27.5) | |
| steepest ramp, MW/s | 0.80 (0.70 to 0.81) | 0.89 (0.87 to 0.89) | 1 |
| leader, cores | 0.25 (0.24 to 0.31) | 0.21 (0.21 to 0.24) | |
| **`calm`:** answer, ms | 171 (169 to 216) | 184 (169 to 204) | 32 (24 to 33) |
| time to target, s | 1.61 (1.61 to 1.63) | 1.60 (1.57 to 1.60) | 0.2 |
| delivery, % | 101.3 in all three | 101.3 (101.3 to 101.4) | 100 |
| throughput lost, % | 4.16 (4.04 to 4.20) | 4.34 (4.02 to 4.35) | |
| return, s | | 12.7 (12.2 to 13.1) | 5.7 |
| recovery, s | 7.5 (7.4 to 7.6) | 7.4 (7.3 to 7.5) | |
| steepest ramp, MW/s | 0.76 (0.68 to 0.78) | 0.67 (0.67 to 0.72) | 1 |
| leader, cores | 0.21 (0.21 to 0.26) | 0.20 (0.20 to 0.22) | |

The drill counts the limits of the times. An answer needs four round trips, a commit and the relays' time in the kernel, all as measured in that run.
The target needs the rated time of the quickest lever, and the return needs 95% of the drop at the ramp limit. 0.6.0's drill does not report a return.

**The offer is four times as large, and is no longer overshot.** The two commits therefore take different events in `rated` and `queued`, which is why more throughput is lost and recovery takes longer.
The larger offer is answered later, though the ranges overlap. `calm` asks the same of both, and its ranges overlap in every row.
The leader takes 185 to 186 MB, where it took 196 to 205. A run of three drills takes 172 s and 1,365 s of CPU, where it took 261 s and 2,228 s.

### The answer, in ms after the request

| | `rated` | `calm` |
| --- | --- | --- |
| the leader takes the request up | 2.5 (2.1 to 7.5) | 5.2 (3.9 to 21) |
| it is judged | 12 (12 to 18) | 16 (15 to 30) |
| the orders have left | 25 (25 to 30) | 45 (34 to 53) |
| half of the servers have confirmed | | 158 (138 to 168) |
| 90% have | | 188 (186 to 295) |
| the last has | | 231 (218 to 303) |
| the leader sees that it is enough | 339 (276 to 403) | 164 (154 to 186) |
| the client has the answer | 344 (282 to 414) | 184 (169 to 204) |
| **of that, the wait for servers to confirm** | **314** (247 to 378) | **120** (111 to 140) |
| of that, the wait for the leader to plan and send | 13 (12 to 14) | 23 (19 to 29) |

`rated` kills the leader before it has logged the servers' times, so its tail is not known. `calm` gave orders to about 10,970 servers.
Its tail, from 90% to the last, was 32 ms (8 to 43), and never held up the answer, since the leader had enough before 90% had confirmed.
In each run the last three servers shared one relay and one millisecond, and the relay differed from run to run. That suggests a process that waited for a core, and not slow servers.

| share of the time, % | computing | kernel | disk | no core | idle |
| --- | --- | --- | --- | --- | --- |
| `rated`: the leader | 48 (40 to 52) | 3 (0 to 7) | 0 | 18 (13 to 22) | 32 (30 to 34) |
| relays | 9 (9 to 11) | 4 | 0 | 26 (22 to 31) | 61 (56 to 63) |
| agents | 26 (24 to 28) | 5 (4 to 5) | 0 | **50** (45 to 60) | 19 (11 to 23) |
| `calm`: the leader | 65 (61 to 74) | 0 (0 to 5) | 0 (0 to 6) | 24 (18 to 24) | 10 (2 to 11) |
| relays | 11 (11 to 12) | 6 (4 to 7) | 0 | 35 (34 to 37) | 47 (44 to 51) |
| agents | 21 (20 to 21) | 5 (4 to 7) | 0 | **44** (42 to 45) | 29 (26 to 34) |

The leader's shares cover the whole answer. The others' run from the orders until 90% had confirmed, or in `rated` until the leader had enough.

### Against the first version

The first version (`af5cdb1`) does not know the keys of `rated` and `queued`. So it ran `calm` and `halvard` side by side, in turn with `9be9a608` and in the same way, on another such machine. `halvard` is `calm` with 5% cut off and the leader killed. All 12 drills passed.

| | `calm`: first version | one lever | `halvard`: first version | one lever |
| --- | --- | --- | --- | --- |
| answer, ms | 145 (138 to 176) | 186 (158 to 187) | 155 (144 to 183) | 198 (169 to 202) |
| time to target, s | 1.52 (1.39 to 1.53) | 1.59 (1.58 to 1.59) | 1.35 (1.26 to 1.45) | 1.56 (1.53 to 1.60) |
| delivery, % | 101.1 (101.0 to 101.2) | 101.4 (101.3 to 101.4) | 101.5 (101.4 to 101.5) | 101.8 (101.7 to 101.9) |
| throughput lost, % | 3.91 (3.91 to 3.93) | 4.20 (4.03 to 4.38) | 8.71 (6.35 to 9.34) | 8.29 (6.99 to 8.87) |
| return, s; its limit is 5.7 | | 12.7 (12.5 to 12.8) | | 16.3 (15.7 to 16.4) |
| recovery, s | 7.3 in all three | 7.4 (7.3 to 7.4) | 13.0 (12.8 to 13.4) | 14.1 (13.0 to 14.3) |
| steepest ramp, MW/s | 0.74 (0.70 to 0.75) | 0.70 (0.66 to 0.82) | 0.84 (0.74 to 0.92) | 0.84 (0.81 to 0.85) |
| leader, cores | 0.11 (0.11 to 0.12) | 0.20 (0.19 to 0.21) | 0.12 (0.12 to 0.13) | 0.21 (0.20 to 0.23) |
| leader, MB | 101 (101 to 102) | 185 (185 to 186) | 101 in all three | 185 (184 to 185) |
| slowest 1% of status reads, ms | 17 (17 to 19) | 24 (23 to 26) | 28 (28 to 62) | 36 (33 to 42) |

**On this ordinary event the first version is still ahead.** It answers about 40 ms sooner, reaches the target sooner, and loses less throughput in `calm`, with a leader of little over half the size.
0.6.0 matches the lever on `calm`, so these gaps are older than the lever. They are not traced.

### What to speed up next

1. **The return** is the longest stage: 12 s over its limit in `rated`, and 7 s in `calm`. It averages 0.61 and 0.45 of the ramp limit, though its steepest second reaches 0.83 and 0.67.
   Its curve was not kept, so first find out whether the time goes at its start, in its pace or in its last steps.
2. **The trip to the servers** is nine tenths of `rated`'s answer, which takes 23 times its limit. Much of it is the rig's, since 12,000 agents share ten cores and spend half of that time waiting for one.
   Time it with more cores for the agents before changing the product. The leader's own part, until the orders have left, is 25 to 45 ms.
3. **The leader's CPU and memory,** and `calm`'s lost throughput, where the first version shows that less is possible.

`calm` reaches its target in eight times the limit, but it has 10 s to do so, and that stage needs no work.

## In 0.6.0

This is commit `427082b1`. All watts are simulated. Each size is one run, with default settings and unmodified jobs, and both kept every promise.

### 150,000 servers

The question was whether 0.6.0 still keeps its events at full size, and whether its slow answers are the leader's, the relays' or the network's.
This is the site of `gigawatt`, on seed 300414, with the eight requests that are listed [below](#all-eight-requests).
It ran on 30 virtual machines: 5 × 4 cores for controllers, 8 × 8 for agents, 10 × 4 for relays, 6 × 2 for stores and 2 for clients.
Round trips took 2 ms or more. Traffic passed through tunnels on the same cores, and processors may differ by a factor of 2.

#### The main job: 430 MW within 10 s, with no fault

| stage | took | limit | how the limit is counted |
| --- | --- | --- | --- |
| answer | 1.64 s | 0.07 s | 108,000 orders are needed. The relays' kernels spent 21 µs on each, over 40 cores. Add 12 ms for four round trips and a commit |
| reach the target | 2.5 s | 1.6 s | caps settle in 2 s. A lever that acts in 0.2 s would make it 0.25 s |
| **come back** | **about 145 s**: 3 MW/s over the 70 s until the next event | 29 s | the ramp limit is 15 MW/s |
| come back after 5% were cut off and the leader killed | 1.3 MW/s, over 165 s | 15 MW/s | |
| from a cold start to full power; to steady | 240 s; 320 s | 33 s | 495 MW at the ramp limit |

**The return is the longest stage by far.** The site never got back to full power in the run, and lost 26% of its throughput over 11 minutes that had 65 s of windows and one stall of the controllers. Five points of that are the cost of smoothing.
By the manual, smoothing may give four fifths of the ramp limit to the jobs' swings, which fits 3 MW/s. The slower returns are not traced.

#### That answer, in ms after the request

| phase | half | 90% | last | who was busy |
| --- | --- | --- | --- | --- |
| the leader takes the request up | | | 135 | it waits for a round, and for a quorum |
| it has looked and admitted | | | 233 | the leader |
| it has planned and sent | | | 429 | the leader |
| 150 relays have their tables | 442 | 453 | 487 | |
| they have pushed them | 509 | 531 | 564 | |
| 147,039 servers have lowered | 564 | 692 | 1,430 | see below |
| the leader sees that it is enough | | | 1,565 | the leader: 1,213 digests, a round, and the sum's terms |
| the client has the answer | | | 1,641 | 9 ms of disk, and then a wait for the leader's loop |

| share of the time | computing | in the kernel, or sending | disk | idle |
| --- | --- | --- | --- | --- |
| the leader's thread, for the whole answer | 88% | 9% | 0 | 3% |
| relays' machines, from the first table until 90% had lowered | 36% | 30% | 0 | 34% |
| agents' machines, over the same time | 64% | 25% | 0 | 9% |

**The answer waits for one busy thread.** The trip to the servers is 260 ms of the 1,641, and on a real site each agent has its own CPU.
The tail did not hold the answer up. It is not traced: no datagram was dropped, and the eight machines reached 90% between 621 and 745 ms.

#### All eight requests

| request | answer, ms | the leader on a core | |
| --- | --- | --- | --- |
| 430 MW in 10 s | 1,641 | 97% | |
| the same, with 5% cut off | 1,283 | 97% | |
| everything in 1 s | 675, refused | 91% | **0 MW was on offer** |
| 100 MW in 5 s | 1,189 | 99% | |
| everything in 10 s | 784, refused | 100% | 484 MW on offer |
| that offer, with 5% cut off | 3,305 | 98% | it waited 1.5 s to be judged |
| 200 MW, 0.1 s after the leader was killed | 4,740 | 91% | the roll call ended at 3.1 s |
| 200 MW, 0.1 s after a hall was cut off | 431 | 99% | |

The typical answer took 1.2 s. Eight are too few for a slowest 1%; that of 7,372 status reads was 2.1 s.
All but the first found the site still partly lowered, and the 100 MW and 200 MW events needed almost no orders.

When every controller stalled for 8 s, with no event, the site fell by 365 MW, at up to 176 MW/s. After 90 s it had 165 MW of that back.

### 12,000 servers

This is `rated`, on seed 30010 and ten cores, where the rig's agents take most of the CPU.

| | answer, ms | relays have tables | half, 90% and all have lowered | return, s | its limit, s |
| --- | --- | --- | --- | --- | --- |
| 6 MW in 10 s, twice | 156, 180 | 29, 35 | 84, 134, 442; 105, 188, 465 | 14.3, 12.5 | 6 |
| the same, with the budget's faults | 226 | 54 | 119, 178, 307 | 12.8 | 6 |
| the 1 s offer, which is 4.8 MW; then with faults | 201, 243 | 18, 34 | 86, 166, 493; 104, 168, 213 | 35.5, over 41 | 4.8 |
| the 10 s offer, which is 11.9 MW | 373 | 40 | 127, 205, 395 | 33.3 | 11.9 |

A return lasts until 95% of the power is back. The 1 s offers were delivered at 175 and 185%. Every event gave orders to 9,000 servers or more.
Alone on 32 cores, `fast` was answered in 63, 64 and 52 ms. In turn with those runs, the first version (`af5cdb1`) took 73, 77 and 55 ms.

### How it was measured

The product kept no such times then. A script wrapped about twenty methods of the leader, the relays and the agents from outside, and wrote the calendar time and the thread's CPU time of each call to a mapped file, so that a killed leader kept its marks.
Each machine also read `/proc/stat` every 50 ms, and compared its clock with the first machine's four times a second. The wrappers' own cost was not measured, and is in every figure above.

Such a script breaks whenever a method moves, and no operator can use it. The large run took 63 core-hours, a third of them spent waiting for a start that was set too late.
