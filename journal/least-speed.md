# A job's least speed

## The problem

`JobSpec.least_speed` could be set, by users and by Slurm's and Kubernetes' rules, and nothing read it. An event took such a job to a fifth of its speed like any other.
A floor in the planner alone would not do, since five things lower a server without it: a relay's firing, a lapse, the taper before a lapse, an agent's restart and the guard.

## The design

`lever.speed_floor` gives one level for a job, from its server type and its declared workload. It is the cap that leaves the job its speed at the top of its swing or, if the lowest cap leaves more than that, a throttle.
The `Start` carries it, and the rank's record in memory keeps it, so a new agent and a guard with no disk both find it.

In the leader it goes into `Draws.floor_w`, which already meant the lowest order that a job allows, and may now lie above the knee. The lowest cap and the safe cap are each one maximum with that.
`full_speed` enters the same function as a floor at the peak.

| what was weighed | what was chosen, and why |
| --- | --- |
| a trait of the unit, as `least_share` is | A column by server. The parts of one Slurm job can be on different types, and need different watts for one speed |
| `full_speed` as exactly a least speed of 1 | They share the lowest cap, but not the safe cap. The docs promise that a `full_speed` server caps itself with no lease, and adapters set it for jobs that never asked for it |
| the measured speed curve | The declared one. The agent must keep the floor with no leader, and a floor that rose as the job was measured would take back watts that were already sold. So a job that is worse than declared runs slower than it asked |
| a floor that follows a new site file | The change is refused while the job runs. Otherwise the leader could count on watts that a cut-off agent will not give |
| an operator may move it | Refused, as for `pause = "never"`. In the first 23 seeds three moves left such a job still for 3.5 to 11.8 s |

## The start

A free server has its lowest cap, and a cap takes 2 s to rise. Each row is one simulated start of a job with a floor of 0.97, on 20 servers.

| the cap is raised | no limit | under a limit that binds |
| --- | --- | --- |
| by the leader, after the launch | never too slow; launched after 0.5 s | too slow for 2.5 s; launched after 2.5 s |
| by the agent, as the `Start` arrives (chosen) | never too slow; launched after 2.9 s | never too slow; launched after 5.7 s |

The server is empty then, so nothing rises, and the leader already waits for a cap to settle before it launches. It costs about 3 s for each start of a job whose floor is a cap.
The launch is then a larger step. On a site whose ramp limit was 4.55 kW/s, one server started with 5.24 kW, so such a job is now refused when it is submitted.

Another scheduler's job is running when it is registered, so its agent leaves the raise to the leader and the ramp. If that agent restarts, or its guard acts, in those few seconds, the cap goes to the floor unpaced, since neither knows the last one.

The first test of the gate showed one more thing: a job that a booking could not bear kept out later jobs of its workload that had no floor. The least speed is now part of what makes two waiting jobs alike.

## What it costs an offer

Twenty simulated servers draw 122 kW, and every job has the same floor. Idle is 1,150 W, the lowest cap 4,650 W and the slowdown 0.45.

| least speed | level counted, W | offer in 1 s, kW | in 10 s |
| --- | --- | --- | --- |
| none | 2,025 | 63.8 | 76.5 |
| 0.25 | 2,241 | 54.4 | 72.2 |
| 0.5 and 0.8 | 4,650 | 2.2 | 25.2 |
| 0.9 | 5,067 | 1.3 | 17.7 |
| 0.95 | 5,567 | 0 | 8.8 |
| 1 | 6,100 | 0 | 0 |

A job with a floor never dips, which is most of the loss in 1 s at 0.25. At 0.5 and 0.8 the jobs allow a throttle, but none allows one as deep as 0.6, so it is never timed and does not count. One job of that type that allows a deeper throttle is enough to time it.

## How it was checked

The variation `least_speeds` was forced on for plain seeds 910000 to 910259 and mixed seeds 920000 to 920049. In 188 of them a job got a floor, and no job was ever too slow.
One, mixed 920036, failed the lease oracle: a server whose rank had exited kept its floor's cap with no lease. It draws nothing, so the oracle now counts it as empty.
A drill of 96 servers on real processes took the whole offer through a leader's crash, a cut and killed agents, and then started two jobs at 0.97. No job was too slow.

## Another scheduler's jobs

Two gaps were left. Such a job was asked for at full speed, since a question could not name a floor. And once it was registered, its raise waited its turn like any other.

A question now has `least_speed`. On the site above, a start with a floor of 0.25 counts 1.1 kW over idle for each server, where full speed counted 6.3 kW.
A shared server takes the hungriest of its tenants' workloads, so the adapter names the workload of that type whose floor is highest. Across types no one workload bounds the others, and the question falls back to caps alone or to full speed.

A raise is ranked by the work that it gains for a watt, and a raise from the lowest cap gains less than one from a throttle. So the job with the floor came last, whatever its weight. It now goes before every raise but the resumes that parking needs.
Each row is one simulated start with a floor of 0.95, on 60 servers with a ramp limit of 8 kW/s.

| it starts | from its registration to its floor, before | after |
| --- | --- | --- |
| on a free server, with no event | 1.4 s | not run again |
| on a free server, as the site begins to return from an event | 31.6 s | 1.8 s |
| on a throttled shared server, in that return | not run | 2.2 s |
| the same, under a limit that binds | not run | 6.0 s |

The agent could raise the cap by itself as the `Start` arrives, as for our own jobs. But this job is already drawing, so that would be a rise for which nobody has claimed the ramp.
