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

The patch is [worst-gap.patch](worst-gap.patch):

- `ramp_limit.sliceable_types(site)` sorts the types by `min_cap_w - idle_w`, and drops the tallest until the 5% tallest servers of the rest come to `0.6 * ramp_mw_per_s` at most.
- `traits.is_too_large_to_slice` and `traits.can_pause_together` refuse slices to the other types.
- A site setting, `slice_gap_mw`, replaces that 60% where the grid allows a larger beat. It is packed only if set, as `slice_overshoot` is.

On `rated`, 600 GPU servers make 2.1 MW and 600 CPU servers 0.38 MW, so only CPU jobs are sliced. These offers are from the leader alone, with arrays for agents, one run each:

| deadline | today | with the rule |
| --- | --- | --- |
| 1 s | 17.8 MW | 4.9 MW |
| 2 s | 17.8 MW | 5.2 MW |
| 10 s | 19.4 MW | 12.1 MW |
| 60 s | 19.4 MW | 12.1 MW |

The brief's 6 MW in 10 s is accepted under both.

With the patch, the expected failures `test_crash_after_the_window.py` and `test_gangs_of_one_phase_end.py` pass, since those sites then slice nothing.

**It is not applied.** It takes 73% off the one-second offer, and as the next section says, it is not yet the whole guarantee. It also turns slices off in every test of a large site with a tight ramp limit.
6 of the 14 tests in `test_spare_gangs.py` failed, and the other files were not run. Those tests would have to state `slice_gap_mw`, and the README's figures would have to be measured again.

## What the patch still lacks

- After a window the book fills the limit with raises, so a gap on top of them passes it. Ordinary raises would have to leave the worst gap free while any slices last. On `rated` that leaves about a fifth of the limit, by arithmetic.
- Jobs that end by themselves can be more than 5% of the servers. That is covered only on a site of one server type that is too tall, where nothing is sliced.
- A site that states `slice_gap_mw` has the beat after a window too, since its target needs the slices until the window's last moment.
- An upgrade must not sink a booking. Format 5 cannot hold the setting, so an inventory from it must slice as before until a `site apply`. One way is for the site file's reader to fill in the default, and only where it takes a type's slices away, so that a packed site with no value means the old rule.
- A site change that takes a type's slices away must be refused while a commitment rests on them. That was not tested.

## Rises that pass the book, and not the limit

Four runs on hardware that is worse than rated rise by more than the book had claims for. None passed the limit.

- In plan 519851903 caps took 1.03 of their rated time. The book has a row for 1 and one for 1.25, and a speed between them passed both by 18 W of 2,385, as the rise ended. To cover every speed between two rows would cost about a fifth of the pace of timed caps.
- In seeds 56, 101 and 228 resumes take about twice their rated time, and the book gives them the rated one. We take that to be the cause, and did not trace them.
  Only the lag of a stop is measured, and that includes a GPU's queue, which does not slow a rise. So using it would slow every return on such sites.
