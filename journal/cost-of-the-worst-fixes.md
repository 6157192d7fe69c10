# What the first fixes of 0.6.0 cost together

Footprints, spare gangs, stacked firings and the doubt of baselines all add work to the leader. Each entry has its own cost in offers. This is their cost in time.

`python bench/leader.py --servers 12000 --scenario rated`, three runs of each commit in turn, on an idle 32-core AMD EPYC virtual machine. Each run drew its own seed.

| ms | `7eb23891` | `64ba4dc0` |
| --- | --- | --- |
| a request | 13.9, 13.6, 12.3 | 13.5, 14.1, 14.1 |
| confirming it | 5.3, 6.4, 5.0 | 4.9, 5.8, 6.6 |
| mean round in the event | 21.6, 30.7, 18.3 | 22.2, 23.2, 20.6 |
| longest step in the event | 12.8, 19.3, 8.0 | 11.5, 12.6, 16.1 |
| mean round at rest | 9.4, 11.7, 8.7 | 8.5, 8.0, 8.0 |

A request may take half a millisecond more. The rest is lost in the spread between seeds. That site has no reserve or schedule, so this says little of what many footprints cost.

## Plans that began to pass by chance

Four failing plans passed after these fixes, with no mend aimed at them. All four are now among the stored plans.

- Plans 15 and 61000215 were played under seeds 1 to 30. The first fails under 30 and the second under 4, so their bugs are still there. Those two seeds are the expected failures now.
- Plans 519852656 and 519853004 were not played under other seeds, and their causes are untraced.

## What testers made of the fixes

Model testers read the fixes and tried them for about 35 minutes each. They found 29 more bugs, of which 23 were regressions, though each fix had passed the script that it was written for.
Most came from a rule that refuses or waits when it is unsure, with no bound and no way out: a helper that had once had a handler, a refused message, a store that was lost for good.
A rule that waits needs its own test with ordinary use that looks like the fault.

## The second batch of fixes

Site changes, restores, relays, schedulers and the bounds on requests, measured in the same way.

| ms | `7eb23891` | `5c0e5d12` |
| --- | --- | --- |
| a request | 14.1, 12.0, 12.6 | 12.8, 22.1, 14.6 |
| confirming it | 5.7, 4.2, 4.5 | 4.3, 6.6, 5.5 |
| mean round in the event | 22.9, 20.5, 21.1 | 20.6, 29.7, 20.6 |
| longest step in the event | 13.6, 9.4, 17.7 | 13.7, 26.5, 17.1 |
| mean round at rest | 7.7, 7.9, 8.2 | 7.1, 8.3, 7.5 |

The second run of the new code, seed 561298, was slower in every row. Nobody has checked whether that is the seed or the code.
