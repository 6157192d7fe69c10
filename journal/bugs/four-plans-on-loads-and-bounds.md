# Four simulated plans failed on loads and bounds

**Found by** a sweep of the simulator. They had been kept as untraced.

| plan | how it showed | cause | fix |
| --- | --- | --- | --- |
| 519852285 | After every controller restarted, 6.4 kW were said to have gone, for 5.3 | The log had the site meter's likely overhead from before it was learned, as 0. Only a change in the cautious figure logged it again | A change in either does |
| 519852623 | A hall drew 0.1% over its bound | A stuck cap lay 3.3% under the bottom of its job's swing. One noisy reading there cleared it | A cap must be twice the meter's error under the swing to be cleared, as it must be to be proved |
| 519853178 | A server drew 1.4% over its bound | A new leader took a cap to be falling from the reading. It was stray load at the bottom of a swing, and the cap had yet to bite | Load of no known job falls from its peak |
| 519852690 | A drop counted a parked job that the oracle did not | The job had crashed there before the baseline, was placed there again, and was parked before its launch. The manual counts such a job, and the oracle did so only at a first placing | The oracle dates each placing |

**Cost.** A cap that failed once, and lies within 6% of its job's draw, counts as failing for up to a minute. That band was 3%.

**Tests.** The plans are among the stored ones. The first three causes also have tests of their own: the last in `tests/control/metering/test_overhead_is_kept.py`, and the last two in `tests/control/servers/test_envelope_causes.py`.

**Traced and left.** A later sweep gave these, which are in `tests/known/plans`. No target was missed in any.

| plan | cause | why it is left |
| --- | --- | --- |
| 381476675 | A raise is taken back half way. The leader takes it to have gone at the rated speed, but the cap was quicker, so it falls from higher up. The bound is low for under a second | To count from the raised cap changes the room for every rise, and could not be tested in time |
| 381477106 | A job draws 17% more than it declared, and after 30 s just under a cap its own bound is still the declared one | Not traced further |
| 381476757 | On hardware that is worse than rated, 19 meters repeated a low reading for one look, and each counted as unread. The range is true, but wider than the oracle allows | It claims nothing false |
| 381477134 | A hall's slices peak 1% over its bound | Not traced |

The fleet's plan 519850780 was the oracle's fault too. It dated a baseline by the present calendar, which had stepped since, and so missed a job's end. It now keeps the calendar's offset from when the scope was free.
