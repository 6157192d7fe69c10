# A draw that finds accepted misses

Ten thousand simulated runs of 53c26d2 broke no promise. Runs aimed by hand then had events accepted
and missed in seven ways. The draw had ample storage and ramp, no deadline long enough to park much,
jobs that paused at once, and clients that asked once and cost nothing.

## The design

A run is a plain plan plus a few of sixteen variations (`backends/simulated/variations.py`). Each variation changes one
thing about any plan, and draws from a random stream of its own. So they combine without being written
in pairs, and `--without NAME` shrinks a failure without changing the rest. Scripts of the seven would
have been quicker to write and could find nothing else; they are in `tests/lab/backends/simulated/test_promises.py`.

## What did not work at first

Each draw was run against the old controller.

| draw | runs | found | what was missing |
| --- | --- | --- | --- |
| fifteen variations, each with a fixed chance | 1,102 | floods, unregistered load, and one run each with a slow swing and with step jobs | Most offers had cover to spare. It is for gangs and unpausable jobs, and for faults that the run drew only in part. |
| plus `uniform` sites, the whole budget spent at once, and chances scaled by 0.4, 1 or 2 for each run | 2,000 | also step jobs often, and one run with a resubmission | Storage was rarely slow enough for halls to compete. A swing spread over small jobs averages out. |
| plus storage scaled to the deadline, one large swinging gang, and up to 40 resubmissions | below | six | |

Two wrong guesses. A client that resubmits a fixed number of times hides the race with job starts:
after it hits, the next resubmission is rightly refused, and nothing is owed. It now stops once a
waiting job has started. And a run ended as soon as it had healed, when its last verdict was often
still pending and so went unchecked. It now waits.

## Against the old controller

The method: the source of 53c26d2, with the simulator, the plant, the drill's checkers, its scenario and record,
and the request and view types laid over it. `amendments` and `grid_baseline` were left out, since it
has neither.

1. Seeds 1 to 300: 39 failed, at 2.2 CPU seconds a run.
2. The 36 seeds up to 1,000 that have a flood, stay inside the budget, and have no unregistered load or
   site meter: five had elections with no fault on a controller or relay.
3. Common failures hide rare ones, so `flood`, `steps`, `unregistered`, `site_meter` and `falling_load`
   were left out too. Of seeds 1 to 3,830, the 822 were run that stay inside the budget and have
   `slow_swing`, `resubmission`, or `parking` with `equal_deadlines` or `after_event`: 56 failed.

Each seed below, but for the floods, passes when its variation alone is left out.

| miss | variation | pass | seed: what happened |
| --- | --- | --- | --- |
| readers cause elections | `flood` | 2 | 357, 538, 577, 765, 867: 7 to 33 elections |
| safe points far apart | `steps` | 1 | 174: 6% over |
| busy servers counted as idle | `unregistered` | 1 | 129: short delivery; 14 runs switched such a server off |
| a slow swing | `slow_swing` | 3 | 138, 946: 17% and 19% over |
| jobs start behind a resubmission | `resubmission` | 3 | 2642, 976, 1691, 3046: 10% to 321% over |
| halls share one deadline | `equal_deadlines` | 3 | 2157, 3515: 40% and 8% over |

The seventh, a parking offer just after a cancel, is not claimed. Seed 3761 is 66% over and passes
without `after_event`, but its deadline of 33 s is too short for the old admission to count on parking,
so its cause is another. The named scenario does fail.

The draw also found what nobody had aimed at. In 13 of the third pass's runs the ramp limit broke, and
each had a large gang with a slow swing. The ramp kept four standard deviations clear for swings, which
is less than one step of a gang whose period is over 32 s.

On the old controller, 11 of the 56 cases in `tests/lab/backends/simulated/test_offers.py` fail.
