# A hard bound on the sum of caps, or feedback

The leader steers the mean draw to just under the target, with statistical headroom for swings and
meters. That assumes that jobs go on wanting what they wanted. If instead the caps granted add up
to no more than the target, no job can break it, but the gap between caps and draws is wasted.

## What was built

Commit a098627 has all of these, and f699bbd removes it.

| policy | a job at full speed is capped at | the caps' sum |
| --- | --- | --- |
| `feedback` | nothing | free |
| `today` (the design then) | 1.05 times its usual peak | free |
| `snug` | 1.02 times | free |
| `tight` | its usual peak | free |
| `sum+3%` | its usual peak | at most the target and its 3% slack |
| `sum` | its usual peak | at most the target |

The sum counts paused and empty servers at idle, stuck ones at their peak, a rated share for stuck
ones not yet found, and silent ones at their last cap until the lease has lapsed. The planner clears
its price against both the mean and the sum, and no raise is given until acknowledged orders leave
room for it. To give `sum` its best case, it prices a watt inside a job's swing at the two watts of
cap that it takes. In the one run that compared it, that changed nothing (4.73% lost both ways).

## Measured

`python bench/hard_bound.py` in that commit, run before it was rebased from bf21dd0. One simulated
site is forked for each policy, so all have the same luck. The event has a 10 s deadline and a 60 s
window. Each fleet has 1,200 servers and three fresh seeds. `calm` is scaled down; *unlike* is the
same with each server's draw off by up to 3%; `halvard` has 5% cut off and the leader killed;
`mixed` and `misdeclared` are random fleets.

Work lost in a window with no surprise, mean of three:

| | calm | unlike | halvard | mixed | misdeclared | delivery, fleet means |
| --- | --- | --- | --- | --- | --- | --- |
| `feedback` | 4.70% | 5.08% | 11.96% | 3.14% | 4.63% | 101.5 to 102.4% |
| `today` | 4.70% | 5.06% | 11.96% | 3.15% | 4.63% | 101.5 to 102.3% |
| `snug` | 4.70% | 5.21% | 11.96% | 3.15% | 4.63% | 101.5 to 102.3% |
| `tight` | 4.71% | 5.56% | 11.96% | 3.15% | 4.64% | 101.5 to 102.3% |
| `sum+3%` | 4.71% | 5.56% | 11.96% | 3.15% | 4.64% | 101.5 to 102.3% |
| `sum` | 5.08% | 5.98% | 12.24% | 3.34% | 4.73% | 104.5 to 108.6% |

The worst seed was one of `halvard`: 18.8%, and 19.1% under `sum`. No policy went 1% over the target.

Then, 20 s into the window, every job wants 10% more. The promise allows 3% over the target. These
are the worst of the 15 runs, over the next 25 s:

| | over the target | time over 3% | delivery | `calm`, every job wanting its server's peak |
| --- | --- | --- | --- | --- |
| `feedback` | 7.8% | 7.0 s | 82.3% | 7.6% over, 7.5 s |
| `today` | 5.5% | 5.5 s | 86.3% | 3.6% over, 3.4 s |
| `snug` | 4.3% | 3.4 s | 92.4% | 2.2% over |
| `tight` | 2.0% | none | 96.7% | 1.3% over |
| `sum+3%` | 2.0% | none | 96.8% | 1.3% over |
| `sum` | 0.05% | none | 100.8% | under |

`calm` at 12,000 servers, one seed:

| | work lost | delivery | after the step: over the target | delivery |
| --- | --- | --- | --- | --- |
| `today` | 3.93% | 101.1% | 3.8%, for 3.1 s over 3% | 93.2% |
| `tight` | 3.93% | 101.2% | 1.5% | 98.3% |
| `sum` | 4.37% | 109.6% | under | 101.2% |

Three more fleets, run on a098627 itself, gave the same order: the step took `today` 3.3 to 5.3%
over, `tight` 0.9 to 1.6%, and `sum` at most 0.5%.

## What it showed

- The backstop of 1.05 was a wrong guess. It broke the promise under a 10% step on four fleets of
  the five, and no scenario could show that, because none steps the draw.
- Nearly all of the hard bound's safety comes from capping at the usual peak. The caps then add up
  to at most 2.2% over the target, so bounding them at 3% changed nothing.
- The bound is on grants, not on hardware. An ignored cap command still gets through until its
  retry. With a 1 s deadline (`fast`, two seeds) the caps in force summed to as much as 4.1% over
  the target early in the window, though the draw stayed under it.

## The choice

Feedback stays, and since 95eaa50 jobs are capped at their usual peak (`tight`). `sum` loses 11% more
work at 12,000 servers in every event, to cover a step that `tight` already holds within 3%.

That has two costs. On servers that are unlike, it loses half a point more work than 1.05 did; the
plant's servers are alike, so drills do not show it. And after a step that large, delivery over the
next 25 s can fall to 97%. Only `sum` kept it above 100% in every run.
