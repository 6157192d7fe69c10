# Phases, and keeping the ripple small

**Problem.** A sliced job draws a pulse every 2.2 s. At the reference site the pulses add up to 19 MW, and the ramp limit is 1 MW in a
second. So they have to interleave, and go on doing so when only some jobs are sliced.

## Choosing phases

Each job takes the best of 88 slots, greedily, on its waveform as the cap clips it. The question was which sums to even out. Ripple in MW from
peak to trough, by a static model of `rated` over 6 seeds, with 200 cuts of the hottest 5% each (median / 99th percentile):

| evened out | all sliced | cut, placed largest first | cut, placed in any order |
| --- | --- | --- | --- |
| nothing: random phases | 1.20 | 1.32 / 1.80 | 1.11 / 1.73 |
| the site | 0.01 | 0.68 / 1.17 | 0.76 / 1.45 |
| and each hall, and each workload and weight | 0.03 | 0.56 / 0.99 | 0.69 / 1.21 |
| **and each workload and size, in a hall and in all** | 0.04 | 0.55 / 0.95 | 0.65 / 1.08 |
| the same, with the hall's groups weighted threefold | 0.09 | 0.56 / 0.96 | 0.62 / 1.13 |

Nothing gets the cut much under 0.55. It takes a random half of the large gangs, and the variance of a random subset does not depend on the phases.
In 216 simulated runs of `rated` at one eighth of its size, the steepest rise had a median of 66% of the limit, and one run broke it, by 7%.
The leader cannot help in time: it learns of the cut after the first slice, and a new one raises nothing for 3 s.

At first I evened out only the capped waveform. But at a one-second deadline the caps have hardly begun to fall, and the uncapped sum peaked at
0.09 MW. With both waveforms it is 0.035, and the offer rose from 17.92 to 18.02 MW.

**Wrong: counting every job.** Gangs that are too large to slice had phases too, and small jobs dutifully filled their gaps. On a site of 1,200
servers with gangs of 64, slicing all that could be sliced then made twice the ramp limit, and 32 of 84 simulated drills broke it.

## Subsets

A price slices some jobs, and the ramp releases a few at a time. I considered a price for each slot, which integrates and so flaps with whole jobs,
and one fixed order with even prefixes, which knows nothing of cuts. What is built is repair: take the jobs that the price names, and while the ripple is
over 30% of the limit, swap those that lessen it most for the least value. `rated` at one eighth, two seeds, scaled back up:

| | offer, MW | steepest rise, of the limit | throughput lost |
| --- | --- | --- | --- |
| as built | 17.92, 17.93 | 0.58, 0.68 | 38.3%, 39.8% |
| no repair, but the ramp leaves room for the ripple | the same | 0.67, 0.82 | 41.2%, 40.9% |
| neither | the same | **1.06**, 0.94 | 35.5%, 36.6% |
| as built, with random phases | 15.81, 16.34 | 0.64, 0.75 | |

So the room in the ramp is what keeps the limit, and repair buys back about half of what that costs.

The first order of release let a job go only if the ripple stayed within bounds. It then sat at the bound, and released one job a round.
A test with jobs queued by phase showed a worse end: small jobs were used up, and any gang that was left made the ripple larger, to 2.9 gangs' pulses.
Releasing the same share of every gang scales the ripple down exactly, so that is the way out when no gang can go whole.

A job's own pulse may be 30% of the limit. I began with 50%, and the simulator's tightest sites broke the limit by up to 52%.

## Cost

A pulse is four bends, so a ripple is one histogram and one product with a fixed 88 × 88 matrix, and every job's overlap with it is the same in reverse.
With `@`, BLAS started threads, and 1,000 rows took 20 ms on a busy machine against 2.4 without. A round of power control at 12,000 servers
took about 21 ms with 5% cut off and everything in play, against 5.5 ms in `fast`, before the order of release was cut to one round's worth.
