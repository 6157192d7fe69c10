# Where the time goes

The newest measurement comes first. All watts are simulated.

## At `38e76164`: quicker returns and starts, and many saves

The site has 12,000 servers. This commit was not timed at 150,000 here.
It ran in turn with an older commit, three times each and with no warm-up, on a virtual machine with 32 AMD EPYC cores and no other work.
One run was three drills side by side, each on ten cores of its own and on a new seed:

    taskset -c 0-9 wattlease drill rated.toml --seed $RANDOM --out DIR

All 36 drills passed. Each figure is a median, with its range in brackets, and **bold** marks a missed target. The virtual cores waited at most 13 s for real ones in any run.
The older commits print no return, so every return was worked out from `meter.csv`. That agreed with the drill's own figure in all 18 drills that have one.
"Cold start" is `warm_up_s` in `figures.json`: the time until the site has been steady for a second.

### Against 0.6.0 (`427082b1`)

Both had the native module. `saves` asks for 6 MW in 10 s from 4,000 jobs that each save every minute.

| | 0.6.0 | `38e76164` | limit | target |
| --- | --- | --- | --- | --- |
| `calm`: answer, ms | 176 (169 to 190) | 206 (204 to 235) | 24 (18 to 30) | |
| time to target, s | 1.63 (1.61 to 1.64) | 1.62 (1.61 to 1.65) | 0.2 | |
| delivery, % | 101.3 (101.2 to 101.4) | 101.4 (101.3 to 101.4) | 100 | |
| throughput lost, % | 4.16 (3.96 to 4.27) | 3.98 (3.98 to 4.03) | | 4.2 |
| return, s | 12.8 (12.8 to 12.9) | **9.2** (9.1 to 9.3) | 5.7 | 8.5 |
| recovery, s | 7.4 (7.4 to 7.6) | 8.1 (7.8 to 8.3) | | |
| steepest rise, MW/s | 0.74 (0.68 to 0.77) | 0.88 (0.86 to 0.89) | 1 | |
| cold start, s | 153 (150 to 154) | 36 (32 to 37) | 9.2 | |
| `rated`: offer, MW | 4.87 (4.83 to 4.89) | 19.75 (19.73 to 19.75) | not counted | |
| answer, ms | 242 (175 to 258) | 318 (312 to 333) | 14 (11 to 16) | |
| time to target, s | 0.27 (0.27 to 0.31) | 0.36 (0.34 to 0.37) | 0.2 | |
| delivery, % | 161.3 (154.9 to 162.5) | 102.6 in all three | 100 | |
| throughput lost, % | 13.3 (11.7 to 13.8) | 43.2 (42.6 to 43.7) | | |
| return, s | 11.6 (11.0 to 12.3), of a quarter as much | 24.3 (24.3 to 24.4) | 18.8 | 26 |
| steepest rise, MW/s | 0.67 (0.66 to 0.73) | 0.95 (0.93 to 0.96) | 1 | |
| cold start, s | 119 (113 to 123) | 37 (32 to 37) | 9.2 | |
| `saves`: checkpoints a second, over 130 s | 8.6 (7.3 to 10.7) | **47.6** (45.6 to 48.7) | 67 are asked for | 55 |
| answer, ms | 178 (173 to 437) | 209 (179 to 216) | | |
| time to target, s | 1.72 (1.70 to 1.74) | 1.59 (1.57 to 1.63) | 0.2 | |
| delivery, % | 102.9 (102.8 to 103.2) | 102.9 (102.9 to 103.0) | 100 | |
| throughput lost in the event, % | 4.61 (4.59 to 4.78) | 4.35 (4.22 to 4.53) | | |
| throughput lost in the whole run, % | 1.2 (1.2 to 1.4) | 8.1 (7.3 to 9.5) | | |
| return, s | 21.7 (18.7 to 22.8) | 9.4 (9.0 to 9.4) | 5.7 | |
| steepest rise, MW/s | 0.66 (0.61 to 0.74) | 0.87 (0.87 to 0.88) | 1 | |
| cold start, s | 141 (126 to 145) | 32 (32 to 35) | 9.2 | |
| leader, cores | 0.25 (0.24 to 0.26) | 0.35 (0.35 to 0.36) | | |
| slowest 1% of status reads, ms | 28 (27 to 32) | 190 (146 to 212) | | |

The limits are counted [as before](#the-stages). That of a cold start is the climb from the lowest caps at the ramp limit, as `bench/returns.py` counts it for `calm`. It leaves out starting the processes and timing the levers.

Returns are now within twice their limit, and a cold start takes a quarter to a third as long. Three things got worse or fell short, and none of them is traced:

- `saves` misses its target in all three runs. [Two earlier drills](many-saves.md#figures) took 55, on twelve cores and an earlier commit, so the cause may be the cores or the code.
- Five times the saves come with seven times the lost throughput over the run, in which a job that saves counts as standing still, and with status reads whose slowest 1% take seven times as long.
- `calm` is answered 30 ms later, and the ranges do not overlap. But it took 172 ms in the comparison below, where no `saves` ran beside it, so the busier neighbour may be the cause.

### Against the first version (`af5cdb1`)

These ran on another such machine. `fast` asks for 6 MW in 1 s, and `firm` takes the whole 1 s offer. Both have `rated`'s faults, and jobs that may be frozen. The first version has no native module.

| | first version | `38e76164` | limit | target |
| --- | --- | --- | --- | --- |
| `calm`: answer, ms | 172 (160 to 178) | 172 (169 to 198) | | |
| time to target, s | 1.46 (1.38 to 1.54) | 1.59 (1.56 to 1.60) | 0.2 | |
| delivery, % | 101.2 (101.0 to 101.2) | 101.4 (101.3 to 101.4) | 100 | |
| throughput lost, % | 3.93 (3.92 to 3.93) | 3.98 (3.97 to **4.44**) | | 4.2 |
| return, s | 11.8 (11.7 to 11.9) | **9.2** (9.1 to 9.3) | 5.7 | 8.5 |
| steepest rise, MW/s | 0.73 (0.73 to 0.76) | 0.85 (0.85 to 0.88) | 1 | |
| `fast`: answer, ms | 90 (80 to 103) | 111 (97 to 111) | 7.2 (7.2 to 7.6) | |
| time to target, s | 0.19 (0.18 to 0.20) | 0.13 in all three | | |
| delivery, % | 109.4 (108.6 to 110.1) | 117.9 (117.6 to 118.0) | 100 | |
| throughput lost, % | 8.44 (8.28 to 8.50) | 9.18 (8.58 to 9.84) | | |
| return, s | 12.1 (12.0 to 12.2) | 13.0 (12.5 to 13.7) | 5.7 | |
| steepest rise, MW/s | 0.72 (0.62 to 0.72) | 0.83 (0.83 to 0.87) | 1 | |
| `firm`: offer, MW | 24.70 (24.70 to 24.71) | **21.78** (21.78 to 21.79) | not counted | 22 |
| answer, ms | 247 (245 to 266) | 317 (282 to 342) | 14 (13 to 16) | |
| time to target, s | 0.38 (0.36 to 0.42) | 0.28 (0.27 to 0.29) | 0.2 | |
| delivery, % | 101.1 (101.0 to 102.0) | 104.6 (104.3 to 105.6) | 100 | |
| throughput lost, % | 58.5 (57.8 to 59.1) | 48.3 (47.1 to 48.6) | | |
| return, s | 44.1 (44.0 to 44.2) | 28.3 (27.2 to 28.9) | 20.7 | |
| steepest rise, MW/s | 0.92 (0.82 to 0.96) | 0.93 (0.91 to 0.94) | 1 | |
| all nine drills: cold start, s | 41 to 44 | 32 to 39 | 9.2 | |
| leader, cores | 0.12 to 0.13 | 0.21 to 0.25 | | |
| leader, MB | 101 to 102 | 185 to 207 | | |

**The first version is still ahead on `fast`,** in all but the time to target, and offers 2.9 MW more in `firm`, where [a freeze now counts only as a throttle](one-lever.md#freezes). It is behind on the other returns.
`fast` has half of its power back after 5.2 s, as `calm` has, but 90% only after 11.8 s, where `calm` takes 8.4. Its cut servers come back 8.9 s into the return, which probably sets that tail.
`9446f226`, which mends one cause of `calm`'s worse seeds, came after these runs.

### The answer at this commit, in ms after the request

These are the drill's own tables, from the runs against 0.6.0.

| | `calm` | `rated` |
| --- | --- | --- |
| the leader takes the request up | 4.1 (4.0 to 4.8) | 13 (3.3 to 14) |
| it is judged | 15 (13 to 26) | 23 (14 to 24) |
| the orders have left | 37 (29 to 61) | 32 (29 to 45) |
| half of 10,970 servers have confirmed | 181 (180 to 210) | not logged |
| 90% have | 245 (234 to 266) | not logged |
| the last has | 267 (257 to 291) | not logged |
| the leader sees that it is enough | 194 (187 to 215) | 308 (304 to 327) |
| the client has the answer | 206 (204 to 235) | 318 (312 to 333) |
| of that, the wait for servers to confirm | 157 (153 to 158) | 272 (263 to 298) |

| share of the time, % | computing | kernel | disk | no core | idle |
| --- | --- | --- | --- | --- | --- |
| `calm`: the leader | 58 (57 to 60) | 5 (0 to 16) | 2 (0 to 4) | 15 (15 to 18) | 18 (9 to 24) |
| relays | 11 (11 to 12) | 4 (4 to 5) | 0 | 31 (29 to 35) | 54 (50 to 56) |
| agents | 22 (21 to 23) | 4 (4 to 6) | 0 | 47 (44 to 50) | 28 (22 to 29) |
| `rated`: the leader | 49 (46 to 50) | 5 (3 to 6) | 0 | 15 (13 to 24) | 34 (21 to 35) |
| relays | 10 (8 to 10) | 3 (3 to 5) | 0 | 21 (21 to 31) | 66 (56 to 67) |
| agents | 25 (25 to 28) | 5 (5 to 6) | 0 | 44 (38 to 50) | 25 (20 to 29) |

The answer still waits for the servers, whose agents spend nearly half of that time waiting for one of the rig's ten cores. `calm`'s tail took 22 to 25 ms, and came after the answer.
In each run the last five servers confirmed in one millisecond, behind one or two relays that differed from run to run. `rated` kills its leader before it has logged the servers' times.

| s after the window, until this much power is back | 10% | half | 90% | 95% |
| --- | --- | --- | --- | --- |
| `calm`, 0.6.0 | 1.4 | 6.6 | 11.5 | 12.8 |
| `calm` | 1.7 | 5.1 | 8.5 | 9.2 |
| `rated` | 3.1 | 13.1 | 22.8 | 24.3 |

From 10% to 90%, `calm` climbs at 0.72 of the ramp limit and `rated` at 0.81. So of `calm`'s 3.5 s over its limit, about 1.1 s go at the start, 1.9 s in the pace and the rest at the end.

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
