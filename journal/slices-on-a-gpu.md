# Slices on a real GPU

**Problem.** We measure each job's stop, and trust no rating, because work that is queued on a GPU should outlast a stop. `bench/gpu_slices.py` checks that on real programs, with the agent's own measurement beside it.
The manual of 0.6.0 has the watts from its first run: `42306810` on an H200, with driver 580.178, PyTorch 2.11 and JAX 0.11. We only read the GPU's power, and set no limit.

| program | lag, from six stops | the agent's four measurements of lag | and of overrun |
| --- | --- | --- | --- |
| Llama | 0 to 0.14 s | 0, 0, 0.07, 0 | 0.03, -0.14, 0.07, -0.19 |
| Llama, accumulating | 0 to 0.19 s | 0.06, 0.08, 0, 0 | 0.06, 0.08, 0.05, -0.16 |
| products | 0.55 to 0.62 s | 0.52, 0.45, 0.45, 0.44 | the same |
| graph | 0.11 to 1.28 s | 1.15, 1.15, 1.15, 0.09 | the same |
| JAX | no fall | no fall, four times | |

**What it confirms.** One rating for all would have promised about 275 W for each of the five, and they drew from 316 to 691 W. Measuring each job tells them apart.

**What we had guessed wrongly.**

- We took a GPU's limit to be a ceiling. After each stop this one drew a median of 716 to 743 W through the slice, against a limit of 700 W and 690 W when left alone. Its limiter seems to work on a mean, but we did not confirm that.
- We took a program's lag to be steady. The graph waits for the GPU at every 50th step, so its lag depends on where the stop falls. One of its four measurements would have counted it as an almost perfect job, until its next slices.
- A single overrun can be 0.2 s too short, with a meter that changes ten times a second.

**Options for the draw over the limit.**

| option | cost |
| --- | --- |
| add 6% to every slice's draw | every site's offer falls, on the word of one GPU at its default limit. Sliced servers are usually at their lowest cap, where the excess may be quite different |
| measure the excess with each stop | right in principle, but the readings are cut off at the cap on purpose, and it needs a GPU whose limit we may lower to test it |
| state it | an event that takes a GPU site's whole offer, with its fault budget spent too, has no cover for it |

At first we only stated it. Then we gave the plant the same excess, 6%, and took the whole offer of 100 sliced servers with the hottest 5% cut off. One run each:

| lowest cap, and deadline | offer with no allowance | delivery | offer with 7% | delivery |
| --- | --- | --- | --- | --- |
| 4,650 W, 1 s | 346.4 kW | 106.9% | 335.4 kW | 103.4% |
| 4,650 W, 10 s | 375.8 kW | 100.1% | 366.4 kW | 102.7% |
| 4,650 W, 30 s | 376.2 kW | **missed by 72 W** | 366.8 kW | 102.5% |
| 2,500 W, 30 s | 438.6 kW | 100.8% | 431.0 kW | 103.6% |

We began the second option: probes at the lowest cap, and samples for each server type in the log. It touched 25 files before it had a test. It also needs a rating to use until it has measured,
and it cannot tell an excess from a failed cap unless the job wants far more. It is unfinished, on the branch `slice-overshoot`.

**We chose the first option, as a setting that is on by default.** One factor on a slice's height serves floors, plans and bounds. Adding it to floors alone would be smaller, but a plan for part of the offer would then aim too high until readings came.
Agents need the figure too, since their check of a cap allows 4.6%. It is not in `[ratings]`, which agents of 0.4.0 would refuse with a new key. Scenarios default to 0, because their plant has no excess unless they ask for one.
