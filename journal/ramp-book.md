# One book for every rise

**Problem.** The ramp limit was read in nine files. A raise passed nine filters whose order mattered, two paths skipped the budget, and five modules each
treated one symptom. Power came back at under half of the limit: `calm` took 16.6 s, where 0.3.0 took 8.7. And the limit could still be broken.
[ramp-budget](ramp-budget.md) and [every-rise-asks](every-rise-asks.md) tell how it got there.

## The shape

Ordered rises are queues of claims, and rises that no order marks are standing claims. A raise now passes three stages: may it go beside the slices, in what
order, and how many fit under the limits and in the book. Priorities replaced the flags that parking and saves used to set on the governor.
The rules for slices were moved and not rethought, since each had been won from a failing run. So the code is not shorter: its gain is one place to ask.

- **Releases that fill a gap** skipped the budget. They now have a priority that may use the ripple's own claim, and no more than that.
- **A pressing save** began at once, on top of whatever was booked. It now claims first, and begins when the earlier rises have landed.
- **Planning needs the limit too,** to slice and freeze only what can come back, and it lies under the book. So one low file reads the limit, and answers those questions by name.
- **A longer window** is one more page: the forecast cuts any span into 40 slots. Its swings' variance and its inheritance at a new term will need thought, since a
  whole minute at its worst is too long to wait. **Falls** would be pages of the same kind, with lowerings as their claims.

## The pace

The old rule let each cap land at any time within its rating, whatever the others did. That weighs an order for 2.3 s, so no more than 0.43 of the limit can flow.
But hardware has one speed, and an even stream through any fixed delay comes out even. So caps that were timed as gradual are booked for six shared speeds,
from instant to 1.25 times the rating, and each must fit.

| speeds that must fit, as shares of the rating | steady pace | steepest second if caps in fact rise at once | least and median pace of a random mix with resumes, 20 seeds |
| --- | --- | --- | --- |
| each cap its own, as before but narrowed by acknowledgements | 0.47 | under 1 | |
| **0 to 1.25** | 0.83 | 1.00 | 0.49, 0.56 |
| 0.5 to 1.25 | 0.83 | 1.00, but only since rounds are 0.2 s apart | 0.52, 0.60 |
| 0.75 to 1.25 | 0.97 | 1.50 | 0.55, 0.68 |
| exactly 1, as in 0.3.0 | 0.95 | 1.90 | 0.64, 0.74 |

Only falls are timed, and nothing says that a cap rises as it falls. So I kept the instant case, and with it an expected failure, which asked 0.55 of
every seed and got it of 12. [ramp-pace](ramp-pace.md) goes on from there. Timing rises too would allow the fourth row. Caps that are over by their first reading are not taken to be alike: a step after a random delay looks the same,
and such steps bunch on a small site.

What each change gains, as `calm`'s recovery on the arrays of `bench/leader.py`, with two seeds:

| | recovery, s |
| --- | --- |
| all four | 8.75, 8.75 |
| without the shared speed | 13.15, 13.3 |
| without stopping each cap first at what its job is sure to draw | 9.75, 9.75 |
| without narrowing a claim when its raise is acknowledged | 9.15, 9.25 |
| without leaving out the swings that caps hold down | 9.05, 9.15 |
| with none of them | 16.35, 16.5 |

I expected most from the held swings. But `calm` leaves the training gangs uncapped, and they are nearly all of its swing. They take 0.4 of the limit, so that site cannot reach 0.8 by any booking.

**Whole runs.** With real daemons `calm` recovered in 8.2 s, in one run. In the simulator it took 13.8 s, where the old leader took 17.6, and `halvard` 14.3 s.
I blamed routine saves, which could begin whenever half of the room was free, and so keep that half for themselves. They now wait while any claim does, but the run had none, and did not change.
Next I blamed meters' errors late in a fall. A trace showed instead that the GPUs' caps were gradual and still not alike, and were booked for about 5 s. The last 64 falls of a type are kept, and ignored caps
are the last to show, so in a large event they were all that was kept. On 160 servers that made 2 s caps count as 6 s ones, which also lowers offers. No more falls are now followed at once than are kept.
The simulator's two figures are from before that.

**A cut as slices begin** once passed the limit after 4 s with real daemons, on starved cores and the old leader. On quiet cores one run of the new reached 0.46 of the limit. In eight simulated trials of
that site, the last second over the limit ended at 1.7 s.

**A resume was timed as a fall.** The first try at the shared speed made recovery slower, since the finding flipped in the middle of it. A resumed server is at its low cap at once, which read as an instant cap.
That could also have overturned a finding that caps are slow.

**The logged time could not tell gradual from instant.** A fall that is nearly over is recorded as the least that it can have taken, so true 2 s caps often logged under 1 s. A flag of its own now says
whether readings caught them part of the way.

## Wrong answers

| rise | before, as a share of the limit | rule |
| --- | --- | --- |
| A gang came back from a save at its present cap. | 1.19 | It is capped first. |
| A gang was launched in parts, and its last rank claimed only for itself. | 1.26 and more | The last rank claims for all, as for a resume. No launch is split while a save has a claim. |
| A cut-off server with a stuck cap sliced its own job. | 1.12 | The ripple claims the pulses of as many as may be stuck, and a lone rise is timed against them. |
| A cap was lifted for free on a reading from before it had settled, though its job had grown. | 1.02; 1.30 at the new pace | Only a later reading counts. |
| A large gang's caps were lifted server by server, and would rise together with the last. | 1.41 | No cap moves further than the limit over the gang's size. |
| A gang that was frozen to measure its stop came back uncapped, since only one server's step was weighed. | 1.19 | The whole gang's is. |
| A new leader forgot saves in flight, and the steps of stray load. | 1.11 with the first rule alone | The first are rebuilt from readings and the log. The second are logged. |

**Capping before every save that did not fit beside the widest swing** was the first rule. On a site whose swing is 83% of the limit it capped nearly every job, to no end, since the lowest cap did not fit either.
Now such a job is capped only as far as it must be to fit alone.

**The site that never became steady** (91401414) took turns one for one: a save of 12 s, and then one server's raise. Rises now get four times as long as they were kept out, and it is steady in about 200 s.

**Inheriting saves.** To claim for every job that reads low would stop the ramp for a minute after each failover, since real jobs read low for reasons of their own. Only jobs whose save had just ended or was due count,
and together they claim no more than a leader could have let in.

## Checking it

The old budget and the book were not run side by side on one view. Instead the book was switched in whole, held to the plant by an oracle, and compared with the old leader on the same seeds.
The oracle fails a run whenever power rises by more than all claims, so it sees a skipped claim far under the limit. On worse hardware than rated it found one excess of 5% in 60 runs, which was not traced, and it is off there.
