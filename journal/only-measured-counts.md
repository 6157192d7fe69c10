# Only what has been measured counts

**Problem.** Offers rested on three guesses, and each sank an accepted event with no fault at all.

| guess | how it failed |
| --- | --- |
| A job stops like a sample of its workload | Eight new jobs that went on drawing 4 kW when frozen, on a 20-server site, missed a whole offer. A program that one job in ten runs escaped a first sample of eight four times in ten |
| Caps are as quick as rated until an event shows otherwise | Caps of 5 s, rated at 2, missed the first 4 s deadline. The finding lived only in the controllers' memory, so the miss came back after a cold start |
| A server that is off stays off | One boot by hand took a dark hall to 1,195 W against a limit of 94 W |

The first had been mended three times, with a rule for large jobs, one for newcomers and a routine resample. Each left a gap that the next test found.

## Options

| option | for | against |
| --- | --- | --- |
| Larger samples, or one imaginary sample that gives nothing | no longer warm-up | holds back 6% with 16 samples on every site, and still says nothing of a job that starts later. Reasoned in [measured-stops](measured-stops.md), not built |
| Count unmeasured jobs by a bound that holds at a stated risk | new jobs back offers at once | it assumes that new jobs are drawn like old ones, and the failing case is a user who submits many copies of a new program. Not built |
| **Measure every job once, and count it only by its cap until then** | no statistics; the triggers and standard errors go | a longer warm-up, and new jobs need room at their caps under a tight booking |

For caps I considered rating every untimed type at 8 s throughout. That is one line, but the same figure paces raises and checks, so a cold start would have crawled.
Instead an untimed cap gives nothing with under 8.5 s left, in the one class that floors and shedding share.

## Making the warm-up short

Seconds from a cold start until `steady`, in the simulator:

| batches | `demo`, 96 servers | `rated`, 12,000 |
| --- | --- | --- |
| samples of kinds, as before | 42 | 125 |
| every job; a batch's pulses add up to the ramp's room, or cancel within each workload | 66 | 400 |
| **the same, or the peak of their sum is within the room** | 44 | 350 |

Pulses are never negative, so whichever jobs turn out to give nothing, the rest cannot rise by more than the peak of them all. That lets gangs with different phases
go side by side. `rated` stays slow because its gangs' own swings leave only about 0.4 MW of the ramp, and one 64-server gang's slices take 0.35. Its 3,700 small jobs take the last 50 s.
Sliced jobs of one batch stay paused until all are in the log, since the governor can release in balance only pulses that it knows.

I did not give the simulator's first jobs ready-made measurements. That would have kept every test's timing, and hidden the new code from nearly all of them.

The old prober waited for a moment with no raise in flight. With every job to measure, a site whose jobs keep arriving never has one. A batch now takes what room the ramp has, and checks again just before its pause.
It also never ran under a limit. A week's limit that takes nothing would have let offers decay to caps alone, so it now waits only while power is held down.

Jobs with long steps were asked one or two at a time, and seven stored plans were not steady after 300 s. They are now all asked at once, and those plans take 105 to 267 s.
The simulator and drills allow more time for warm-up in proportion to the site's power over its ramp limit: 400 servers at 50 kW/s need 330 s, all of it the ramp's.

## Timing caps

Ten seeds each, with a rating of 2 s. The finding, in seconds:

| true | one busy server | twenty |
| --- | --- | --- |
| 2 | 0.9 to 2.0 | 1.9 to 2.2 |
| 3 | 2.6 to 3.2 | 2.9 to 3.2 |
| 5 | 4.5 to 5.5 | 4.6 to 5.2 |
| 8 | 6.2 to 8.1 | 7.2 to 8.1 |

So a site with one busy server can take very slow caps for a fifth quicker than they are. It is offered no drop by caps anyway. A cap that was first seen already down used to count as instant,
which called a cap with 4 s of dead time quick. It now counts as having taken until the reading before.

## What it costs

| | before | after |
| --- | --- | --- |
| `rated`, offer in 1 s | 18.05 MW | 17.95 MW |
| `rated`, in 10 s | 21.43 MW | 21.37 MW |
| `demo`, in 1 s | 117.1 kW | 115.7 kW |
| a small site's deepest offer, with servers off | | one server's idle draw less |

"Before" is the commit that this work began from, and other rules' changes lie between. The 0.1 MW is what noise should cost: a slice's width is measured to about 0.015 s, and a job's own figure is
clipped at zero, since a slow meter's short widths must not cancel long ones. Letting them cancel would get about half of it back, and would be untrue for BMC meters.

The cost that I did not foresee is in starting jobs. If a booking takes a small site's whole offer, no new job that would outlast it has room at its cap, so none starts, even one that could be frozen.
I considered letting one start on probation when the booking is far off. But a bad measurement leaves no lever that loses no work, so that would be an event accepted and then missed. On a large site the offer's slack of 0.3% lets some through at a time.

An upgrade was the other surprise, found in review. Events that 0.4.0 accepted rest on its samples, and a booked one was missed by 66% once the new leader had forgotten them. Jobs from before format 5 therefore count by the sample until they are measured.

## The generated test

`tests/control/metering/test_only_measured_counts.py` hides one thing from the leader, takes the whole offer, and judges by true power. On the code before this rule, 24 of its 28 seeds fail:
all four each for later programs, slow caps, slow caps after a cold start, a boot by hand, a job that ends unseen and a frozen meter. The four with rare programs pass there, so the test does not show that bug.
