# Slices on a real GPU

**Problem.** We measure each job's stop, and trust no rating, because work that is queued on a GPU should outlast a stop. `bench/gpu_slices.py` checks that on real programs, with the agent's own measurement beside it.
[The manual](../docs/stops.md#on-a-real-gpu) has the watts from its first run: `42306810` on an H200, with driver 580.178, PyTorch 2.11 and JAX 0.11. We only read the GPU's power, and set no limit.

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

We state it, in the README's limits. The second option is the one to build, once slices have been measured under a lowered limit.
