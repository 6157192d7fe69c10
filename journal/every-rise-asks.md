# Stop only what can be brought back, and bring it back only through the ramp

**Problem.** There was one budget for rises, and several rises never asked it. Each was seen in true power.

| rise | before, as a share of the limit | rule |
| --- | --- | --- |
| A gang that is resumed in parts comes back in one step. | up to 2.4 | One whose step at its lowest cap is over the limit is only capped. No rank's cap is raised while another is paused. |
| Jobs that idled for their moves were released by their own agents, when the stores died. | up to 3.0 | Only the leader releases a held job, and keeps room for it as for a save. |
| Boots used the room that was kept for a save. | 1.47 | Only a save's own writes may use it. |
| `control off` let an agent lift its own cap, if other load was under that cap just then. | caps rose by 2.5 times the limit | Only a server with no load lets go by itself. |

The bar for a gang was first 95% of the limit, the size of the budget. That took the freeze from gangs that come back safely when they have the ramp to themselves, as two tests showed, so it is the whole limit.
Treating a held rank as paused, so that a raise releases it, was the first plan. A program that is started again rises when it likes, so a raise's booking would have been over before the rise came. The room for saves already waits for a reading.

## The rise that is let through alone

One server's rise can be over the whole budget, so it goes when nothing else is booked, at the best moment of the ripple. Most breaches in random runs came through that door.

| run | cause | change |
| --- | --- | --- |
| 7201153, 5% over | The moment was chosen without the slices that were being measured. | It is chosen against every shape that the ripple may have. A resume that fits at no moment waits for the slices to end. |
| 274, 2% over | A silent server was slicing, and counted as running. | Both cases count. |
| 274 with other seeds, up to 28% over | Slow caps read as failed, so some pulses counted too high. A high pulse bounds the peak but hides a gap. Clocks that were 50 ms off moved the edges. | The ripple also counts with its lasting heights, and two deviations of the clocks' error are kept clear. |
| a variant of 61230138, 4% over | In mid-window a job was released although that left the rest uneven until the end. | Only a release that is needed may do so. |
| 1007064, 3% over | A resume of 3.5 kW and a gang's writes of 1.4 kW came together. This is by the arithmetic, and was not traced step by step. | Such a resume waits for saves that are due to begin. |

Plan 274 broke the limit with 5 of 20 other seeds before these changes, and with none after. The wrong guess was that it had the cause of 7201153. Plan 47104435 once passed the limit by 1% under timings that no longer arise, so it could not be traced.

**Sites that never became steady** (1007064, 61230098, 61230162, 83410732, 83410737) named the ramp only because its message was the last one. In each, jobs with steps of 120 s were measured one or two at a time.

## Far relays

A deadline crosses a link by quoting the receiver's last message, so a raise lost the round trip of both links: 320 ms of its 300 at 80 ms each way. A longer `raise_s` would slow every site, since the budget books a rise for that long.
The relay and the agent now each add half of their quickest recent round trip. On an even link that is just what the quote lost. The last round trip would not do, since a late lease would then excuse itself.

## The pace was not restored

The least pace in `test_ramp.py` once fell from 15.4 to 10.5 MW in 28 s, when a cap was allowed to land at any time up to its rating, as real ones do. Then everything that was ordered in the last 3.3 s can add to one second, with a weight of 2.3 s in all.
So caps can return at no more than 0.43 of the limit, and the old figure is 0.55. Only readings that show a rise to have landed could give that back.

## The generated test

`test_drawn_rises.py` draws sites and five kinds of trouble, with programs that idle while they wait, and judges the true power. On the code before these changes, 17 of its 30 cases fail: 3 of mass cancels, 1 of a cut, 6 of large gangs, 6 of dropped moves and 1 of boots.
With 60 more seeds it then found 26 failures of 300 in the new code. 20 were the raised caps of waiting ranks, and 6 were the cancels that [shifting-slices](shifting-slices.md) lists.
