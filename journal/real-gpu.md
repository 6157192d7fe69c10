# What a real GPU has shown

**Problem.** The NVIDIA code in `devices/` has met only a fake, and the default ratings are assumptions. We wanted to check both on a borrowed H200, without changing any of its settings.

**Nothing was measured.** We asked for the machine twice, about twelve minutes apart, and it could not be started either time. That follows [three earlier failures](gpu-throttle.md#what-could-not-be-measured).
So this entry has no new figure. It sets the product's assumptions beside our earlier runs on an H200, of [single stops](measured-stops.md) and of [slices](slices-on-a-gpu.md), which only read power while programs were stopped and continued.

## The assumptions

| assumption | verdict | evidence from the earlier runs |
| --- | --- | --- |
| A cap takes its whole effect in 2 s (`cap_settle_s`) | untested | No limit was set |
| A throttle takes its whole effect in 0.2 s (`pause_settle_s`) | untested | No clock was locked |
| A stop alone would do so | contradicted, so a freeze now comes with a throttle | Two of five programs fell within 0.19 s. Two took up to 0.62 and 1.28 s, and JAX went on drawing for 1.75 s |
| A reading is 0.5 s old (`meter_lag_s`) | plausible for the GPU, but untested through `devices/` | The reading changed ten times a second. Its lag behind a known step of load was not measured by itself |
| A meter's noise and bias are 1% each | untested | There was no second meter |
| A GPU stays under its limit | supported for steady work at the default limit, and contradicted just after a pause | Steady programs drew 679 to 693 W of 700 W. After a stop the median was 716 to 743 W, and one reading was 818 W |
| A share of the clock draws at most that share of the power above idle | untested | None |
| The lowest clock that can be locked is 345 MHz, and clocks go in steps of 15 MHz | untested | We have not read the list of clocks |
| The range of limits, the fields for power smoothing, the idle reason and the errors of reads are as the fake has them | untested | The default limit was 700 W |
| Caps and throttles fail at the rated rates | untested | None |

Two of these deserve attention on the first real server:

- The agent allows a reading to be 4.6% over its cap, and that GPU's median was 2 to 6% over its limit after each stop. A job that pauses by itself might do the same, and look like a failed cap. We have not seen that happen.
- The GPU drew about 130 W while its program was stopped, which is 19% of its limit. We did not compare that with a GPU that has no program. If the two differ, a server's `idle_w` understates what a frozen job leaves.

## What was to be run

| trial | what it would settle |
| --- | --- |
| The product's own `Gpu` class, on a library whose setters are removed | ranges, clocks, the errors of unsupported reads, and that two holds on the library are independent |
| The instant, usual and energy readings through eight steps of load, idle with and without a context, a copy that is bound by memory, and short bursts | refresh, lag, idle draw, the idle reason, and the excess over the limit |
| Gates, which are sleeping kernels ahead of the job's own, at shares from 0.75 to 0.02, under PyTorch, CUDA graphs and JAX | whether a smooth throttle exists that changes no setting, how power and speed follow its share, and how soon it acts |
| Sleeping kernels in other contexts, and stops at periods of 53 and 257 ms | the same, with nothing loaded into the job |
| One stop of 3.5 s, with and without gates | how long queued work keeps the draw up |

None of these scripts has run on a GPU, so they are not in the repository. Even a good run would leave caps and locked clocks untested, since they are settings. Those need a server of one's own, and `wattlease calibrate`.

**Decision.** The code and the ratings stay as they are. A site still [times its own caps and throttles](../docs/throttles.md#timing-a-throttle).
