# A miss needs a cause, and features must meet

## The problem

Model testers found events that real daemons missed with no fault at all. Yet 3,000 simulated runs of the same commit, 7eb23891, had not one missed event. A model's audit gave two reasons.
Each kind of run drew one feature alone. And two runs in five were labelled "past the budget" before any fault was drawn, which excused every miss in them, and turned the check of baselines off.

## Options for the excuses

| option | why not, or why |
| --- | --- |
| Judge every run strictly. | Of 38 excused misses on single sites, the 30 or so that I replayed had all lost a quorum, the network or many servers. Nothing promises those. |
| Excuse a miss if the verdict owns up to it. | A leader that sheds nothing, and says so, would pass. |
| Excuse it if any fault is near in time. | With `--new-terms` one always is. |
| Give each finding the stretches in which it was broken, and match them with the faults by kind, time and size. | Chosen. |

The last needed a notion of "reached", or a chain of lost leaders would cover a whole run. A target is reached once it has been kept, peak and mean, for two periods of the slices.

## What the stricter checks found

CI's seeds and stored plans that go past the budget, about 240, gave four failures. All four were the product's. A sweep of 700 fresh runs gave two more that were traced.

| check | bug |
| --- | --- |
| baselines past the budget | [a measurement rebuilt as full power](bugs/rebuilt-seconds-hid-a-measurement.md), [a gap before the first reading](bugs/gap-before-the-first-reading.md), [a slow swing](bugs/slow-swing-read-as-its-middle.md), [a forgotten overhead](bugs/rebuilt-seconds-lacked-the-overhead.md) |
| a gentle event's drop is not excused | [a woken relay capped every server](bugs/woken-relay-capped-every-server.md) |
| mixed runs, with the default overshoot | [slices over the bound](bugs/unmeasured-slices-passed-the-bound.md) |

The product code of 7eb23891 was also run under these checks, on the four hand-written plans of `test_mixed_runs.py`. It fails each, and today's passes each. No random mixed runs were played on the old code.

| plan | at 7eb23891 |
| --- | --- |
| a mandatory order beside time limits | the booking is missed, at 28 kW against 21 |
| a reserve beside a hall of spread jobs | the reserve scores 0.60 |
| a drop that falls due in a firing | 30 kW are owed, and 20 given |
| a restart as the site comes back | the baseline is 73 kW, from no measured second, and the truth 53 |

## Wrong guesses

- The first mixed draw kept the usual events, which take their whole offers. Only 4 of 30 runs then had a reserve accepted. Most runs now ask for less, and still only 3 of the first 12 seeds have one.
- The first oracle of footprints failed 19 of about 190 runs. Those that I traced were its own errors: caps on a job that had just left, ranks that wait for their gang, the cap under which a gang saves, and a lead that is some 40 ms longer once caps have been timed.
- The record had no `stacked_mw`, so an event on top of another programme looked as if it stated a wrong target.
- An accepted drop whose report named no seconds was not checked at all. That is just how an invented baseline looks.
- Plan 519850520 was the rig's fault. Its call was held up by a faulty network until the reserve's period was over.

## What is still wide

- An event with 34 s of notice is excused for its whole window by any fault past the budget before its deadline, whether or not it needed parking.
- Any trouble on the network counts, however slight.
- The pulses that excuse a gap in the slices still come from the leader's view.
- Nothing bounds over-delivery on a site with no minute ramp. A drill may still end with a checkpoint on one machine.
- Drills still leave stuck servers out of the lease check.
