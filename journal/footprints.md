# One footprint for each commitment

## The problem

Model testers combined commitments on real daemons, with no faults. Five scripts had an accepted event missed, at up to 186% of its target, and six had a reserve give as little as a fifth of what was sold.
Each feature kept its promise alone. But two places in admission each had their own idea of when the others hold the site down:

| who asked | its idea | what it left out |
| --- | --- | --- |
| jobs' time limits | from 14 s before each event's deadline until the ramp is done | firings, glides, maintenance |
| reserves' room | from 14 s before, or an hour if it parks, until 60 s after; by the booked drop | glides, boots, slow ramps, optional parks, moves, today's load, jobs that span halls |

## What was built

`control/power/footprints.py` says when a limit may hold the site down, and `depths.py` says how far. Both askers read them, as do parking slots and maintenance.

Three choices were not obvious.

**Parking is left out of the footprints that time limits read.** Whether an event parks depends on which time limits end first, so the two would depend on each other.
It is also not needed: a parked job comes back as a new instance, and passes the gate then.

**Every return is given the whole site's ramp time.** A small event comes back sooner by itself. But returns that overlap share one ramp, with each other and with the jobs that queued meanwhile, and the sum of those is bounded only by the whole site.

**The gate compares how much harm, and not only whether there is any.** A commitment that is already at risk blocks only what makes it worse. Twice, "worse" had been measured by a figure that was already at its limit, so that everything passed.
[That bug](bugs/equally-late-was-harmless.md) has both cases.

| option | against it |
| --- | --- |
| A longer fixed margin after each window | A minute ramp can need hours, and a margin of hours would refuse nearly every pair |
| Never count on a time limit | A site of jobs that cannot be paused could then book nothing deep, and start nothing beside a booking |
| Let time limits run on under caps | A job would fail for time that we took from it |
| **One footprint, worked out from the present state** | It moves with the load, so a pair that only just fitted can later read as at risk |

## The test of pairs

`tests/control/power/test_pairs.py` books any two of ten kinds of commitment up to their whole offers, with and without a minute ramp, and judges by the true power. It also checks that each order which holds a job back lies in a footprint that was admitted.
Of its 200 such cases, 72 have been played under one seed, most of them before the last changes, and all passed. Of 16 that were played on 7eb23891, two failed: a reserve gave 78%, and an event reached 131% of its target.
The whole set, and the share of acceptances before and after, have yet to be measured.

On the demo's site with real daemons, an hour's reserve is now offered 106 kW where a short one gets 113. The difference is the room for saves.

## What it still assumes

- A firing on frequency is over within an hour of the end of its period and hold. Nothing bounds it, and an endless footprint would forbid all parking after any such reserve.
- Measurements of a job's stop hold it for a few seconds. They pass no gate for time limits, and come out of the 30 s that a job's end may slip.

## A reserve that is called again as it returns

It now [reads `recovering`](bugs/reserve-armed-before-its-load-is-back.md) meanwhile. A firing owes its drop from the mean of the last 10 s.
Call it again just after each release, and each baseline is the last target, so any site reaches its floor after a few calls. No room that admission keeps can prevent that.

| option | against it |
| --- | --- |
| Sell half as much | It serves two such calls, and not three |
| Count the second firing from the first one's baseline | The grid's own meter would not show that drop, and the verdict would say `kept` |
| Refuse calls until the load is back | The grid would get nothing where it now gets all that there is |

So the firing gives what it can and reads `short`. A real contract states a time to recover, and the acceptance gives ours as `recovery_s`.
