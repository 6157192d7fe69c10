# Prices over a tree of scopes

## The problem

[The planner](planner.md) had a price for each hall, and gave a job the price of its first server's hall. A unit in several halls has no such price, and racks had none at all.
Planning was also about half of a round in an event with slices.

## Pricing a unit that spans scopes

A watt costs the highest price of the scopes that it is drawn in, and a unit pays the mean over its watts. If no unit spans, pricing each scope once, the smallest first, is exact.
If one does, the scopes move each other's prices, so they are priced in turn until nothing moves. A last sweep may only raise prices, so every aim is met however early the sweeps stop.

The test: 12 servers in two halls and six racks, two spread jobs and two local ones, and 200 random sets of two to four limits. The figure is work lost, over that of the best of 16⁴ choices of caps.
It can be under 1, since that grid is coarse.

| variant | sweeps | median | worst of 200 |
| --- | --- | --- | --- |
| each scope once | 0 | 1.10 | 7.2 |
| sweeps | 6 | 0.985 | 1.145 |
| sweeps | 60 | 0.980 | 1.145 |
| a scope's price carries those inside it along | 60 | 0.981 | 1.145 |
| **prices may go under the lowest that any unit would pay** | 12 | 0.981 | 1.068 |
| the same | **30** | 0.978 | 1.049 |
| the same | 45 | 0.977 | 1.000 |

The stall at 1.145 looked like the known fault of such sweeps at a kink, here the `max` of nested prices. So a smooth form was built, in which inner prices keep their premium over the outer one.
It changed nothing, and was removed. The cause was the bisection's lower end. A shared unit already pays in another scope, so a tiny price can be all that a second scope needs, and it could not get one.

With many limited scopes the sweeps are cut short, at 120 pricings in all, to keep a round short.

## Speed

At 12,000 servers there are about 4,000 units, and a numpy pass over them takes 1 to 4 µs. A budget of 1.8 ms is then some 600 passes. One clearing of prices is 23 trials of 9 passes, a plan needs three or four
clearings, and evening out the slices costs more than those. So a whole plan cannot fit, however it is tuned.

| option | verdict |
| --- | --- |
| start from the last round's price, with secants | By count, about half of the trials, and nothing off the rest. Not built |
| sort the units' breakpoints, and solve exactly | By estimate, the sort costs as much as the trials. Not built |
| single precision, in place, and one number for the price where all units pay the same | A clearing fell from 0.93 to 0.5 ms under the profiler. Kept |
| **keep the prices between rounds** | One round in ten now makes a plan. Kept |

Prices decide only who gives, and never whether the target is met: every round still checks the bound and lowers what it must. A plan is kept for 2 s at most. It is dropped at once if the limits, the jobs, or the set of servers
that obey have changed, or if its distance from an aim has moved by a quarter of the aim's band. That last test stands for everything continuous: learned draws, meters' errors, ripple and credit.

`bench/work_lost.py mixed precious misdeclared --runs 5 --seed 700959`, the old leader against the new, which had the new ramp book too:

| kind | old, % of work lost | new |
| --- | --- | --- |
| mixed | 9.04, 1.45, 2.75, 3.58, 4.22 | 9.08, 1.44, 2.73, 3.56, 4.22 |
| precious | 2.85, 0.504, 0.405, 0.270, 0.866 | 2.87, 0.506, 0.403, 0.270, 0.869 |
| misdeclared | 1.46, 1.08, 1.20, 9.28, 8.31 | 1.55, 1.03, 1.19, 9.32, 8.35 |

The median ratio is 1.00, the worst 1.06 and the best 0.95.

## Where the round stands

The aim was 8 ms a round at 12,000 servers and 50 ms at 150,000, with 1.8 ms of the first for planning. **It was missed.**
`bench/leader.py --scenario rated --stages`, seeds 1 and 2, with the old and the new leader running at the same time on a crowded machine:

| servers | longest step, old | new | mean round, new | of which planning |
| --- | --- | --- | --- | --- |
| 12,000 | 43 and 55 ms | 32 and 30 ms | 20 and 18 ms | 6.5 and 5.6 ms |
| 150,000 | 376 and 328 ms | 193 and 246 ms | 124 and 126 ms | 38 and 38 ms |

The quietest run at 12,000 had a round of 11.4 ms, with 3.8 ms of planning. Planning's time includes the raises, and the bounds and pulses that it is the first to ask for.
Remembering `level_w` for caps that a round asks about again took 7% off it in two pairs of runs. A third pair, which gave 34%, was disturbed by other load.

This benchmark has a cut, a new term and a lapse within 12 s, so three rounds in ten make a plan. What is left is flat: no function of planning has over 3% of a round by itself.
Not tried: working only on the servers whose readings or orders have changed since the last round. Nothing smaller looks likely to halve it.
