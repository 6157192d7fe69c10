# Any number of jobs on a server

**Problem.** The ledger has one job for each server. The Slurm adapter therefore registered each connected set of jobs as one, and sliced it only if it had at most 20 jobs, none said `never`,
and it fitted the ramp. A gang of 64 with three small jobs on each node fails the first test. [An earlier design](shared-nodes.md) registered parts of four servers again at each change, and offered 97% of
what unshared nodes did. That no longer works: every job's stop is now measured of 0.6.0, by pausing its whole unit for 5 s. With half-hour jobs, that gang changes every 9 s.

| option | |
| --- | --- |
| several ledger jobs on a server | Every array of the leader's has one job a server. A meter cannot tell the jobs apart anyway |
| a name that means "whatever runs here" | Nothing is logged, but a Slurm job that says `never` would be sliced until the adapter had seen it |
| tenants in the adapter's report, outside the log | Every server's list each second, and a new leader knows none |
| **a job for each server, which an entry amends** | One entry for a change, where registering again took five. The job keeps its token, its pause and its measured stop |

Only the last was built. Servers of a gang have one `external`, which the leader's table of units already joins. The earlier design kept four servers in a part because a lone server did not know
that it was in a gang. `in_gang` now says so.

`bench/shared_servers.py`, on `rated` at an eighth of its size and scaled back up, seeds 1 to 3. Each run took its whole offer and kept it, with no faults.

| offer in 1 s, MW | mean of 60 s, worst seed | least in any second |
| --- | --- | --- |
| each server to itself | 17.84 | 17.83 |
| three more jobs on every server | 17.80 (99.8%) | 17.79 (99.8%) |
| and each gang overlaps the next | 16.90 (95%) | 15.55 (87%) |

The added jobs have the workload and the `pause` of the job that they join. The plant has no Slurm, so it runs each shared server as one program of its own.

### At full size

The same with `--scale 1`, on seed 1. Both runs took their whole offers and kept them.

| | jobs in the ledger | mean offer, MW | least, MW | cover for the ripple, kW |
| --- | --- | --- | --- | --- |
| each server to itself | 4,000 | 17.97 | 17.95 | 269 |
| three more jobs on every server | 11,700 | 17.90 (99.6%) | 17.89 (99.7%) | 332 |

The whole difference is the ripple's cover. The leader needed no change. The chained layout has no figure at full size: its run was stopped a third of the way through.

The run did show a cost in the Slurm adapter. With 39,100 running jobs, one pass of its registry took 1.46 s of CPU, and it polls every second. Two thirds of that went on reading each job's comment four times.
The rule is now kept by partition, QOS and the comment's `wattlease:` word, and a pass takes 0.67 s. The rest builds every server's part afresh, and was left. `squeue` and the adapter's other steps were not timed at this size.

## Tenants that may not be paused

The measured stop shows what they draw, but at one moment, and an inference service is quiet at some moments. So the adapter also declares their share, and bounds use the larger of the two.
My first plan only raised the stop's remainder. But the ramp reads the same model, and a service that is in fact quiet makes each slice and each resume rise further than that model says. So pulses and resumes use what was measured.

A measurement also goes stale, since a server's job can outlive all the tenants that it was made on. To forget it at each change would take the server out of the offers. It is repeated instead, every 15 to 45 minutes,
and the old figure counts until then. A newcomer that queues work on a GPU is not noticed before that, or before an event slices it.

## What I got wrong

- A unit that was partly pinned by an ending job gave its other servers a new name, so as not to outgrow the ramp. That thawed them. They now get one only if the unit really would be too large.
- A test woke every service and killed the leader in the same instant, and expected `kept`. The true power held, but the verdict was `unknown`, since the readings rose while no leader watched. The two faults are now separate tests.

## Not done

A gang that is too large is still only capped. To slice a part of it would make its other ranks wait, and so pulse with it, which no model here counts.
A Slurm job that may share a node is still asked for as if it cost a whole gang its slices. That is safe, and too strict.
