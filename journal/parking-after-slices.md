# Parking jobs whose slices have yet to end

**Problem.** Plan 61230138, inside the fault budget: a hall accepted a target that needed all ten of its jobs parked within 56 s, and parked five. It peaked at 1.9 times
the target. The event came 3 s after another had been cancelled, so most jobs were still sliced, and a sliced job must be released before it can save.

**How it was traced.** The schedule asked for the right jobs all along. The governor had them at the front of its raises, and `in_balance` then dropped them in every round.
Slices end in an order that keeps the rest even, so those of other halls went first, one in each period of 2.2 s. After that, raised caps went first for 20 s, because a raise that
ends no slices never makes the ripple worse. Sixteen variants of the plan, with other seeds and deadlines, missed in four.

A wrong first guess was the alarm 2 s after the acceptance, that the hall would be 27 W short. That was the floor's ordinary movement, and the miss was by 2,000 W.
A second was that any site with a tight ramp and sliced jobs would show it: nine runs of 30 equal jobs all passed. It takes jobs whose phases do not cancel as the hall's own do.

## Options

| change | misses | what it costs |
| --- | --- | --- |
| none | 4 of 16 | |
| While a job that must be parked is sliced, only releases use the ramp | 1 of 16 | Caps rise later |
| That, and the schedule allows one turn for each tall slice on the site (chosen) | 0 of 48 | Less parking is offered in the first minute after slices, on small sites. The first hall's target in the plan is 5.9 kW, and was 1.5 |
| Release the parked jobs first, whatever the ripple | not tried | Breaks the ramp limit |
| Allow every release the pace that is left beside the widest ripple | not tried | By calculation 280 s for the reference site, where recovery takes 24 s |

A slice is *tall* if ending it takes over half a second of the ramp's sure pace. The turns are counted only where tall slices hold most of the sliced power. Elsewhere, as on
the reference site, small jobs even out the large ones, and the time is as before.
