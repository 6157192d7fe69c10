# A job's speed under deep caps

**Problem.** Speed was `share ** slowdown`, where the share is of the job's draw above idle. One exponent served for caps that take a quarter of the power. Real GPUs can be capped to
under a third, and a job that is too large to stop is capped all the way.

## Against measured GPUs

The data is Emerald AI's `dvfs_sweep.csv` (github.com/ai-emerald/emerald-ai-demo-may-2025, Apache-2.0): throughput on A100s under caps from 100 to 400 W. It has six distinct workloads with five capped points each.
It gives no idle power, so 60 W was assumed. Errors are in points of speed, and each model was fitted to the same points that it is judged on.

| model, fitted to each workload | mean error | worst |
| --- | --- | --- |
| one exponent, from all caps | 8.8 | 18.7 |
| one exponent, from all but the deepest | 6.1 | 34.7 |
| two, with a knee at a share of 0.35 | 1.1 | 3.1 |
| **two, with a knee at 0.45** | 0.8 | 4.0 |
| two, with a knee at 0.6 | 1.9 | 10.3 |

Above the knee the exponents are 0.25 to 0.45, and below it 0.99 to 1.08. With an idle power of 0 or 80 W, the chosen model's worst error is 3.4 or 2.6 points.
Only one or two points of each workload lie below the knee, so the data shows that the curve bends, and says little of its shape there. It is GPU power alone, and no whole server's.

Two straight pieces on logarithms keep the planner's closed form: a part gives way down to the knee, rests there while the price climbs, and then gives way again. A smooth curve would need a search for each part inside the search for the price.
The reference site's caps never reach the knee, so its plans are as they were.

## Learning it

Each range has its own sums, which fade only as new readings in that range arrive. With one set of sums, ten seconds of a shallow event would erase what a deep one had taught.
A job of over 64 servers has sums of its own, which start from its workload's curve. Smaller jobs share, because one job's noisy speed would make the plan flap between equals.

The second exponent is never the smaller, since the price's search needs a concave curve. A job that bears deep caps better than expected gets one exponent from all its readings.
