# Our failure makes Slurm neither kill a job nor start one

**Problem.** Slurm's clock killed a slowed job unless one of three lenders acted in time: the adapter, a deputy that the leader named, or the job's own agent.
Each had been added for the last one's failure, and ten bugs were still open. A job with seconds left died in the 5 s before its agent looked. A loan made ahead had to be
taken back, which cut `--signal` warnings short or, if the lender died, carried the job into a booking. With the adapter dead, Slurm started its whole backlog at once.
The default was the wrong way round: doing nothing killed.

**How we knew it was one family.** `tests/adapters/slurm/outage_stories.py` kills adapters, agents and leaders at random, and judges only by what the fake Slurm killed or started.
The old code was run its own way, with one adapter, deputies and each server's lending, and with no overtime.

| of 200 stories | 6dd6ba0 | now |
| --- | --- | --- |
| a job was killed with over 35 s of its own time left (now: with any left) | 140 | 0 |
| a job that an event counted on could no longer be sliced | 108 | 0 |
| a backlog started faster than the ramp limit | 19 | 0 |
| a job that could meet an event started with no grant | 1 | 0 |

The stories are dense: there is a fault about every two minutes, and every job needs its whole limit.

## Time: Slurm gives the grace, and we pay afterwards

| option | result |
| --- | --- |
| a fourth lender, or shorter waits | It moves the gap. A passing pause would send 12,000 servers to slurmctld. |
| `scontrol suspend` for every pause | On 22.05 it stops all clocks, but it needs a live adapter before each pause, and frees the CPUs for other jobs. |
| `OverTimeLimit=UNLIMITED`, with the leader ending jobs | It worked on real Slurm, but jobs end as `CANCELLED`, and no job has an end that a booking could rely on. |
| **a finite `OverTimeLimit` and `ResvOverRun`** | Chosen. On real Slurm, six kinds of limit outlived a witness job that had no overtime, and were moved afterwards. |

A loan is now only ever added, so the note is just "paid until". Settling, early loans and guesses about warnings are gone, and so are both other lenders.

- **How far ahead.** Paying each minute is 67 requests a second for 4,000 jobs. Paying the whole event gives a cancelled week away. Five minutes is 13 a second.
- **Time that nobody watched** counts as lost for every job, up to 5 minutes, with every event in it. Paying none loses time in each outage. Paying all takes jobs a day into bookings.
- **Steps get no overtime**, so their limits are lifted 5 minutes before they would run out, and only a live adapter puts them back.
- **Heterogeneous steps.** The plan was to suspend such jobs, since `scontrol` reaches only a step's first component. That was a wrong belief: `update StepId=JOB`, with no step, reaches all.
  So all limits are removed, and the first component keeps the record. Putting that one back ends only its own tasks, and plain `scancel --signal` fails on such a step. `--ctld` works.
- **A first loan is tried** at each start, and a raised limit is asked for. Slurm gives some jobs in a reservation a limit of exactly a year, and prints a higher one as `INVALID`, which then looked like a raise.

## Several adapters

| where the seat is kept | why not |
| --- | --- |
| in the leader | An adapter that is cut off cannot tell a dead leader from another active adapter, and would lend every job time for ever. |
| a reservation | Slurm's backfill starts again whenever one changes (from memory of its source, and not measured). |
| **a node's `Comment`** | Chosen. There is no compare-and-set, so two may act for a pass. Each change sets a limit with its note, so that does no harm. |

## Starts

The plan was a node `Prolog` that waits for the agent's permit. An agent knows of no booking, so it could stop only starts inside a window. The permit now comes from the adapter,
through the job's own record, to a `PrologSlurmctld` of 30 lines. It runs once for a job and not once for a node, and needs no change to leases.
A prolog cannot pace a backlog without an adapter, so holds end in steps, with one reservation for each group. The first version forgot that an adapter can return between two steps, and lifted them all.

Jobs of `scrontab`, or that need their reservation's licences, cannot be moved into a hold. A `MAGNETIC` reservation of ours would let in all of that user's jobs.
So their nodes are granted at the worst, and leave the holds for one turn.

## Jobs that are told to end

They now stay registered while Slurm shows `COMPLETING`. A frozen job would have to be sliced from then on, so offers could count it only as sliced. Freezing it first would
gain no offer, and the change would thaw it for some seconds. So Slurm's jobs are never frozen.

## What the rule costs

| part | cost |
| --- | --- |
| no freezes | With 200 simulated servers that all said `freeze`, the 10 s offer falls from 0.948 to 0.756 MW. The default was already `slice`. A gang that may not be sliced now gives only its caps: one of 20 servers, alone on its site, was offered 103 kW as a floor where 50 kW had been accepted. |
| overtime and `KillWait` | Any job may run 10 minutes past its limit, and holds begin 12 minutes earlier. |
| the prolog | One to two seconds a start. Holds begin 5 minutes earlier, as with any `PrologSlurmctld`. |
| requests to slurmctld | Three changes for each start, one `sinfo` a poll from each adapter, and a change of a comment every 2 s. With no leader, one change a job a minute, at most 100 a pass. |
| steps | One reservation for each second's worth of the ramp, for two holds: about 70 at 38 MW. Their cost to Slurm's scheduler was not measured. |

One case is worse than before. A booking used to be lent at once, and so survived an adapter that never came back. Now that needs a standby.
