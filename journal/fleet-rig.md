# A test rig for fleets

## The problem

A fleet's promise is about the sum of many sites' meters, through the loss of a link, a site or the fleet's leader. The rig knew one cluster, one plant and one record, in three back ends. Its checks, driver and fault injector had to serve fleets without being written twice.

## Choices

The options that were not taken were rejected by reasoning. None of them was built or timed.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How to run the sites | Each is an ordinary drill, cut into steps (warm up, begin, finish) that the fleet's drill takes together. All plants get one time 0 | One plant with a hall for each site. Sites have different physics and seeds, and across machines they share nothing anyway |
| What to judge | The summed record, by itself. Names get their site's number, so the checks on jobs and copies run unchanged | Each site's record, and then the sum. A site's record cannot explain the drops that its shares cause, and an outside checker sees only the sum |
| Adding meters that sample at different times | Straight lines between samples. Counts round up, and a gap at any site stays a gap | Holding each site's last sample. That can stretch a second by one 24 ms step, and so overstate a site's ramp by 2.4% |
| Delaying and cutting the long link | In the fleet controller's HTTP link. It charges two more round trips for a new connection, and holds a request while the link is cut | A TCP proxy before each site. It is more real, but it is another hop for each request, and it cannot tell which fleet controller is the one that is cut off |
| Several sites in the simulator | One queue and one clock. Each site has its own network and random streams | Unique names for every node. That would have touched every fault and oracle |

## The oracle on shares

The meter is a weak witness for the fleet's protocol. A share that is released too early shows only if that site then ramps up far enough inside the window, and the cover at other sites often hides it. So the simulator reads each site's committed log twenty times a second, and adds up the limits for the whole of every window that a client has heard accepted. It uses nothing from the fleet's own log. Tests show that it catches shares that are 10% too shallow, too short, or never released.

A single site's runs past the fault budget may miss a target. A fleet's may not: those runs only harm the fleet's own controllers and messages, and no message is needed after an acceptance.

## What the record cannot say

No line says which sites took a share, since no line may come from a controller's own account. The check on baselines therefore takes a site as held if it fell by 5% in the window, and otherwise allows both readings. It is looser than a single site's check wherever events follow each other closely.

## The first runs

`portfolio` passed its first run on real processes; [the figures are below](#earlier-runs-of-portfolio). A copy with 2,640 servers passed in the simulator. On real processes and four shared cores that copy never became steady, with no server of its largest site leased. The likely cause is want of CPU: its 51 controllers and 16 plants cost about as much as the full fleet's, whose controllers alone took 3.2 cores.

Two mistakes were the rig's own. A site's record named the site of a local event, and its report read that number as a hall's. That passed unseen on sites with three halls, and crashed on one with two. And the simulator failed a fleet for refusing its own offer when a site had gone silent in between, though a silent site must count at its peak.

## A job in every hall, on many machines

The product registers such a job in parts of at most 512 servers. The plant maps every part's ranks onto one instance, so that the existing code gives it one speed and one stall. The first version still drew the swing's phase for each part; a test that compared the halls' draws found that.

Across machines no plant can see the whole job. Letting the plants talk would put the rig's own traffic under the faults. Checking each part alone would pass a job whose halls are sliced out of step, which is the very bug to catch. So each plant logs its part's stops and speed, and the judge replays them through the same stall rules. A test plays one job on one plant and on three, with the halls 0, 0.1 and 1.1 s apart: the work agrees at every sample, and so does the moment of the timeout.

## 150,000 servers

One process, with `scenarios/gigawatt.toml` and no agents, in CPU time on a busy machine. Each is one run.

| step | cost |
| --- | --- |
| placing the jobs | 3.1 s |
| the first ledger | 0.4 s, 27 MB |
| building the plant | 3.8 s |
| a step, of the 24 ms that it may take | median 8.7 ms; 11 ms with every job sliced; 52 ms at worst |
| memory | 433 MB |

So one plant can stand for the whole campus. Splitting a hall over machines was not built. By the 41 cores that 120,000 servers once took, less their relays, a hall of 18,750 needs about 5.5 cores, and so should fit on a machine of 8. That is an estimate from a release that did not encrypt.

## Earlier runs of `portfolio`

| `portfolio`, with `--seed 7101`, on 17 cores | every check passed |
| --- | --- |
| 15 MW in 10 s, with a link cut | accepted in 1.5 s; delivery 115.7%; 8.4% of the throughput lost |
| the booked offer, as the largest site loses every controller | 32.3 of 78.3 MW; accepted in 154 ms; delivery 120.6% |
| the fleet's leader | 0.16 cores, 102 MB |
| all daemons, without the plants | 8.2 cores |
| from the start until every site was steady | 344 s |

`48b83f74` passed on seed 930001, with an offer of 32.3 MW. Its first event delivered 115.6%, and lost 9.0%. `c1c761d2` passed on seed 930002, with 32.2 MW, 115.6% and 10.5%. [The manual](../docs/fleet-drills.md#measured) has the latest run.

A run of `90acbde7` on eight cores, with seed 65200001, was given up after eight minutes. No core was idle, and 3,226 of the largest site's 12,000 servers were silent. Other tests shared those cores for the first five minutes, but the site got worse once they had stopped. The 8.2 cores in the table should have warned us.

## Timing an acceptance

The first timings came from a script that was not kept, so nobody could repeat them. `bench/fleet_acceptance.py` replaces it. Our kernel has no `netem`, so the benchmark carries the controllers' packets itself, between TUN devices. [The manual](../docs/fleet-drills.md#measured) has its figures. These are the first ones, for sites like `small` that were each 80 ms from the fleet's controllers:

| from the request until the acceptance | controllers together; four sites on four cores | controllers 80 ms apart; two sites on two cores |
| --- | --- | --- |
| every site in reach, three events | 170 to 178 ms | 349 to 381 ms |
| the fleet's leader killed 50 ms before | 277 ms | 861 ms |
| the fleet's leader frozen 50 ms before | 556 ms | 1,072 ms |
| killed 150 ms after | | 1,061 ms |
| frozen 150 ms after | | 1,409 ms |

Four sites are too many for two cores: they took 565 to 1,332 ms, and up to 2.0 s with a failover.
