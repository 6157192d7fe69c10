# Keeping the ramp limit through the worst gap

**Problem.** When sliced servers miss their pause, crash, or lose their jobs, the others beat until the leader has heard of it. The manual allowed 4.4 s for that.
Five of 100 servers of one phase that crash as a window ends make power rise at 1.9 to 2.3 times the limit. No order comes in time, so the only fix is to slice less.

## What was mended at no cost in offers

[Late pauses](bugs/late-pause-beats.md), [a new leader's false gap](bugs/new-leader-beside-silent-slices.md) and [the last releases](bugs/last-slices-are-silent.md).
With those, cuts, returns and a change of leader made no beat after a window's end in any of nine timings. The simulator's excuse now ends with the window, and takes its sizes from the plant.

## The attempt on the rest

The beat of a loss is at most the sum of the lost servers' slices, since any of them may have had one phase. So the rule is that the tallest slices of 5% of the servers must fit in 60% of the limit.
The tolerated ripple takes 30% more.

| how to choose what may be sliced | verdict |
| --- | --- |
| by job, filling each phase up to the gap that fits | Not built. A job's start or end changes what others may give, and floors must not depend on that. By arithmetic it gives 1.3 MW more than the next row on `rated`. |
| **by server type, lowest slices first, from the inventory alone** | Built. It is a trait of the job, like being too large to slice, so floors, the plan and the ladder need no change. Sites of under 60 servers are not affected. |

A third choice, a fixed subset of a tall type's servers, was not built. On `rated` 77 GPU servers would fit beside the CPU servers, which is about 0.2 MW by arithmetic, and no scenario's answer would change.

The first version was left unapplied for its cost. It is now the default, in `model/slice_gaps.py`:

- Types are taken in the order of `min_cap_w * (1 + slice_overshoot) - idle_w`, while the 5% tallest servers among them come to `0.6 * ramp_mw_per_s` at most.
- That gap is taken from the slices' room, from the pace that promises rest on, and from a probe's room.
- While any slices last, the book has a standing claim for the gap that the rest of the budget could open.
- `slice_gap_mw` adds what it is over the limit to the 60%, and takes as much from each of those claims.

The choice of types alone was not enough. On 100 servers whose gap is 58% of the limit, five that crashed from 1 s before a window's end to 4 s after it made rises of up to 114% without the claims. With them, the runs that were measured reached 88%.

## What it costs

These offers are of `rated`, from the leader alone, with arrays for agents, one run each. Only CPU jobs are sliced by default.

| deadline | `"any"` | default |
| --- | --- | --- |
| 1 s | 17.8 MW | 4.9 MW |
| 2.5 s | 17.9 MW | 7.0 MW |
| 4 s | 18.0 MW | 10.6 MW |
| 10 s | 19.4 MW | 11.9 MW |

The brief's 6 MW in 10 s fits under both, and `giant` offers 15.0 MW in 10 s by default. `called`, `stacked`, `droop`, `follow` and `portfolio` ask for more than the default offers, so they state the setting.
The demo slices as before, and passes in the simulator.

Power comes back more slowly where the gap takes much of the limit. On `rated` 4.9 MW came back in 33 s. Twenty servers whose one slice is 28% of the limit took 100 s in place of 30. The 100 servers above took over 130 s in place of 20.

Under the default, 64 drawn plans with sliced jobs inside the budget ran with no excuse for gaps, and none passed the limit. Seeds 101 and 228 passed the book, as they do without the rule.

## Formats and old plans

A packed site with no value has the old rule, and `"any"` is packed so. Only the readers of site files and scenario files fill in the default, so stored plans and seeds run as they did.
`site apply` leaves the setting out while format 5 is in use. A leader of 0.5.0 would log it unread, and it would then take effect unjudged at the upgrade.

## What failed

- At first the whole gap was taken from every probe's room. A batch cannot beat by more than the peak of all its slices, and a small site might have measured nothing, so only the bound for many small jobs has the gap now.
- The setting that `check` named was at first the least that admits every type. That left gangs no room, so it now names the limit plus the whole gap.

## What is left

- `gentle`, scaled down and simulated under the default, accepted both events at three sizes and passed at 720 servers. At 300 the `footprint` check failed 4.6 s after every controller was killed, and at 240 a baseline was 2.8% too high. Both were the checks' mistakes.
  The first [took a lapse for an order](bugs/lapse-taken-for-an-order.md), and is mended. In the second, caps were still being raised when the request came, so the leader rightly kept the baseline from before the earlier event. The drill's check takes 3 s with no rise for the end of a return, and a return under `ramp_mw_per_min` has such pauses. That is open: `tests/known/test_slow_return_in_a_drill.py`.
- A site that states `slice_gap_mw` has the beat after a window too, since its target needs the slices until the window's last moment. To keep the claim whole after the window would not help: on `rated` the gap is twice the limit, and slower releases would only prolong it.
- Jobs that end by themselves can be more than 5% of the servers. With 12, 25 and 45 of 106 jobs cancelled before a deep booking, rises stayed under 85% of the limit, but nothing bounds that. `tests/known/test_many_sliced_jobs_end.py` passes the limit with 15 of 100.

## Rises that pass the book, and not the limit

Five runs on hardware that is worse than rated rise by more than the book had claims for. None passed the limit.

- In plan 519851903 caps took 1.03 of their rated time. The book has a row for 1 and one for 1.25, and a speed between them passed both by 18 W of 2,385, as the rise ended. To cover every speed between two rows would cost about a fifth of the pace of timed caps.
- In seeds 56, 101 and 228 resumes take about twice their rated time, and the book gives them the rated one. We take that to be the cause, and did not trace them.
  Plan `mixed-134276663` bears it out. Eight resumes took 0.49 s against a rating of 0.2, and a second rose by 2.5 kW with claims for 2.0 and a limit of 5.9. With resumes as rated it passes.
  Only the lag of a stop is measured, and that includes a GPU's queue, which does not slow a rise. So using it would slow every return on such sites.
