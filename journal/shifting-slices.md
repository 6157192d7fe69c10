# Filling the gaps in the slices

**Problem.** Phases were chosen once, at placement. A server that is cut off as slices begin does not slice, and a job that ends takes its pulse with it.
What is left beats. With real daemons, 18 of 375 servers chosen for their phases gave 2.2 times the ramp limit in every period of the window, and cancelling half of 96 jobs gave 1.9 times.
The simulator did not show it, because most runs with slices drew a ramp limit that had room for a fifth or more of the site to pulse at once.

## Options

By the pulse model on `rated`, as the largest rise in a second. These figures were worked out before the change.

| option | the worst 600 servers cut off | cost |
| --- | --- | --- |
| nothing | 2.16 MW | |
| slice only so much that any subset is safe | under 1 MW | slices give 2.4 MW where they gave 13.7 |
| release jobs of the other phases, as before | no help at the whole offer | it needs three released servers for each one that is cut off, and the target has no room for them |
| **shift one-server jobs into the gap** | 0.29 MW, with 520 shifted | the first beats stay |

Releases stay as the fallback, for sites that have only gangs and for format 4.

## How a shift works

- It is a task with a compare-and-set on the agent's version. It lasts until the resume, and each report tells of it until then. So the log needs no entry, a new leader learns of it
  from its first readings, and the placed phases, which are even as a whole, are back for the next event. Logging shifts was rejected: a new leader could not tell which of them had arrived.
- To the slicer, a later phase is an earlier calendar. It already ran in both the old and the new slices for a period after a step of the calendar, so no stall gets longer.
- During that period the job draws twice. So new slices may fill a scope only up to the peak that it has anyway, plus what the target and the ramp have spare, and the envelope counts the former slices.
- Admission counts gangs' slices only as far as one-server jobs could fill the worst cut. [Spare gangs](spare-gangs.md) have since replaced this rule.
- The leader's own stops go in the order that it uses for releases. If no stop fits, it shifts another job into that one's place in the same round.

## What failed

- **Taking the jobs to shift in their first order of overlap.** They all sat on one peak, so moving them dug a new gap there: 30 kW fell to 11.7 on 100 servers, and no further for 3 s. The highest job is now found again after each move.
- **Letting a second pass fill up to the peak of the first pass's doubled slices.** That kept a large beat alive: 1.02 times the limit.
- **Letting stops skip their turn on any server that an event would like off.** In a deep event that is every server, and the rise was 3.1 times the limit. Narrowed to the servers of a promise, it still gave 2.1 times, because a floor that rises in mid-window claims the whole scope.
  Only a deadline that is still ahead, or a target that is being missed, now skips the turn.
- **Stopping while former slices still ran.** The final ripple fitted, and the true one did not: 1.004 times the limit, in one of 30 draws.
- **Stops alone, with no shift to clear their way.** Of 15 cancelled jobs of one phase on 60 servers, 6 had gone after 30 s.

## What it gives, and costs

| | before | after |
| --- | --- | --- |
| real daemons, 18 of 375 servers cut off, as a share of the limit | 2.2 | 0.74 |
| real daemons, 48 of 96 jobs cancelled | 1.9 | 0.76 |

`rated` was played once in the simulator with shifts, paced stops, the rule for gangs and the room for the ripple's other shapes all switched off, and once with them on.
The offer was 17.96 and 17.97 MW, and the steepest second 0.61 and 0.62 MW. So at that size they cost no offer: its one-server jobs have 6.1 MW of pulses to fill a gap of 2.2.
It shifted 129 jobs, and the longest search took 12 ms. The time to recover was not measured.

On a site where one pulse is over a quarter of the limit, cancels are slow: 15 of one phase on 60 servers took between 30 and 50 s.

**What stays.** The first beats come before any report of the gap. A server that comes back takes the pause that it missed, and so makes the same beat again beside the jobs that filled its gap.
Withdrawing that order would put the target at risk on a link that only flickers. The simulator excuses exactly these servers' pulses for 4.4 s, and counts the runs that need it.
Its sites with slices now draw at most the lowest limit under which a gang of 1, 2 or 4 is sliced at all. Random drills, which have no excuse, do likewise:
played in the simulator, 42 of them rose by at most 0.82 of the limit. About 700 random runs with slices or a tight limit, on several commits of this work, broke it in none, and none needed the excuse.

## The end of a shift is a shift too

In plan 53001018, power rose by 7,485 W in a second for which the book had claimed 7,284 W. The plan soon passed by chance, so it was traced on two earlier commits where it failed. One is 9e161ee1.

No order was on its way at that moment. The leader took the ripple to be 4.1 kW, and it was 7.5, because one job's slices counted as 1.22 s long and lasted 0.61 s.
A minute earlier that job had been shifted, resumed and paused again, all within about 2 s. A slicer takes the end of a shift like any other move, and keeps the former slices for 2.8 s.
But a resume erased the record of the shift, so the agent did not know of them. It measured the stop just then, and logged the extra slice as an overrun of 0.60 s.

The same wrong figure came from an agent that restarted during a shift, and from a step of the calendar. The agent's tests show all three.

| option | verdict |
| --- | --- |
| Drop the former slices at a resume. | Not built. A resume can be too short for one step of the job, so two stalls of 1.6 s could join into one of 3.2 s. |
| Also claim the ripple that rated stops would make. | Not built. It hides the wrong figure, which offers use too, and takes room wherever stops really are late. |
| **Record a resume as a shift back to 0, and date no edge while former slices may run.** | Chosen. Reports then tell the leader of those slices, which its bounds had left out too. |

With that change, both commits give the same four shifts, measure no overrun, and pass.

A report names one former phase. So a job that is shifted a second time, resumed and paused again within 2.8 s has one slice that the bounds do not count.

## Open: a gap that parking leaves, with no room to fill it

[A later entry](bugs/urgent-release-skips-its-turn.md) mends a part of this.

Stored plan 15 rose by 2,341 W in a second, against a limit of 2,175 W. It has 35 servers, slices of 630 W, and clocks up to 50 ms out.
It fails at `16be764e` and passes at its parent. That commit concerns only unmeasured slices, and none adds to this ripple, so we take it to have re-rolled the run.

At 56.7 s the leader releases a sliced job that must be parked. Such a release is `needed`, so it goes though the ripple has no room for its gap. The ripple is then made of:

| part | trough to peak |
| --- | --- |
| the 18 jobs that are known to slice, up from 813 W before the release | 1,297 W |
| a server whose agent is dead, and which goes on slicing | 630 W more |
| the true errors of the 18 clocks, for which the leader allows 1,158 W | 622 W more |
| the sum, where the plant shows 2,505 W | 2,549 W |

So the leader's claim covers the ripple, and the fault is that it cannot shrink it. It looks for shifts about once a second, and three would do. But a shifted job runs in both its slices
for a while, which may add to the peak only what the book has free. The ripple has filled the book, so no set of shifts that fits is worth making, and the beat lasts until about 94 s.

| option | result |
| --- | --- |
| Let those shifts add 300 W to the peak, in a trial on this run alone. | From 64 to 92 s the ripple is 1,596 W, and the steepest rise 1,247 W. The plan still fails, with 2,320 W at 60.9 s. |
| Shift other jobs before a needed release, as `_take_turns_to_stop` does for a stop. | Not built, and the likeliest mend. It delays parking, so offers must allow for it, and other runs that park a sliced job would change. |

Setting the plant's clock errors to zero in the middle of the run changed nothing, which misled us at first. The plant times each edge from the one before, so the errors stayed.

The plan is now an expected failure in `tests/known`. It was stored for [the allowance of four deviations](what-may-follow.md#two-more-from-the-next-whole-run), which it no longer guards.

## A gap under a minute's limit

When 8 of 100 sliced servers of one phase crash on a site with `ramp_mw_per_min`, power rises by 14,237 W in a second after the first 4.4 s. The limit is 12,500 W, and it held at d9e73ff4.
The same scenario and assertion are now an expected failure, and the checks of the logged shifts stay in `test_ceilings.py`.

The gap is filled too late. The crashed servers count as silent, and so as perhaps slicing, until 3.1 to 3.7 s after the crash. Most shifts then wait for the log to lift their ceilings.
So one is ordered at 3.1 s, one at 3.3 s and three at 3.7 s. The rise comes between 6.0 and 6.5 s, while those three may still run in both their slices.
The leader expects a ripple of 9.1 kW once they have moved, and finds no further shift until 7.0 s.

It was [mended later](bugs/gap-with-no-room-for-shifts.md), and the wait for the log was not the cause.
