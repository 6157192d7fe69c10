# Where the time goes, in 0.6.0

This is commit `427082b1`. All watts are simulated. Each size is one run, with default settings and unmodified jobs, and both kept every promise.

## 150,000 servers

The question was whether 0.6.0 still keeps its events at full size, and whether its slow answers are the leader's, the relays' or the network's.
This is the site of `gigawatt`, on seed 300414, with the eight requests that are listed [below](#all-eight-requests).
It ran on 30 virtual machines: 5 × 4 cores for controllers, 8 × 8 for agents, 10 × 4 for relays, 6 × 2 for stores and 2 for clients.
Round trips took 2 ms or more. Traffic passed through tunnels on the same cores, and processors may differ by a factor of 2.

### The main job: 430 MW within 10 s, with no fault

| stage | took | limit | how the limit is counted |
| --- | --- | --- | --- |
| answer | 1.64 s | 0.07 s | 108,000 orders are needed. The relays' kernels spent 21 µs on each, over 40 cores. Add 12 ms for four round trips and a commit |
| reach the target | 2.5 s | 1.6 s | caps settle in 2 s. A lever that acts in 0.2 s would make it 0.25 s |
| **come back** | **about 145 s**: 3 MW/s over the 70 s until the next event | 29 s | the ramp limit is 15 MW/s |
| come back after 5% were cut off and the leader killed | 1.3 MW/s, over 165 s | 15 MW/s | |
| from a cold start to full power; to steady | 240 s; 320 s | 33 s | 495 MW at the ramp limit |

**The return is the longest stage by far.** The site never got back to full power in the run, and lost 26% of its throughput over 11 minutes that had 65 s of windows and one stall of the controllers. Five points of that are the cost of smoothing.
By the manual, smoothing may give four fifths of the ramp limit to the jobs' swings, which fits 3 MW/s. The slower returns are not traced.

### That answer, in ms after the request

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

### All eight requests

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

## 12,000 servers

This is `rated`, on seed 30010 and ten cores, where the rig's agents take most of the CPU.

| | answer, ms | relays have tables | half, 90% and all have lowered | return, s | its limit, s |
| --- | --- | --- | --- | --- | --- |
| 6 MW in 10 s, twice | 156, 180 | 29, 35 | 84, 134, 442; 105, 188, 465 | 14.3, 12.5 | 6 |
| the same, with the budget's faults | 226 | 54 | 119, 178, 307 | 12.8 | 6 |
| the 1 s offer, which is 4.8 MW; then with faults | 201, 243 | 18, 34 | 86, 166, 493; 104, 168, 213 | 35.5, over 41 | 4.8 |
| the 10 s offer, which is 11.9 MW | 373 | 40 | 127, 205, 395 | 33.3 | 11.9 |

A return lasts until 95% of the power is back. The 1 s offers were delivered at 175 and 185%. Every event gave orders to 9,000 servers or more.
Alone on 32 cores, `fast` was answered in 63, 64 and 52 ms. In turn with those runs, the first version (`af5cdb1`) took 73, 77 and 55 ms.

## How it was measured

The product kept no such times then. A script wrapped about twenty methods of the leader, the relays and the agents from outside, and wrote the calendar time and the thread's CPU time of each call to a mapped file, so that a killed leader kept its marks.
Each machine also read `/proc/stat` every 50 ms, and compared its clock with the first machine's four times a second. The wrappers' own cost was not measured, and is in every figure above.

Such a script breaks whenever a method moves, and no operator can use it. The large run took 63 core-hours, a third of them spent waiting for a start that was set too late.
