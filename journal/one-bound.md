# One bound

**Problem.** Floors, shedding, confirming and verdicts shared [one envelope](one-envelope.md), but each added it up for itself. The ladder had a fifth sum, and the fleet's figure for a site with no leases soon made a sixth.
Where two disagree, an offer is refused as it is taken, or too little is shed. Each new feature would have had to be added to all of them.

## The shape

A set of orders gives *terms* for each server: its level, the caps that may fail, what it adds if it is cut off, and its swing. One class, `Bound`, adds them up for a scope, under one of three fault budgets.
The terms add up by server, so a running sum of acknowledged watts can use them: a server counts at its acknowledged level until it answers, and at its proposed one after that. A test holds that sum to the bound.

| option | verdict |
| --- | --- |
| One formula for each server too, with flags for the question | Not built. A floor starts from jobs that do not exist yet, and a verdict from readings. Floors, shedding and ladders do share one `Descent` |
| Work by unit, and not by server | Not built. There are only three servers to a job, and they differ in silence, failed caps and the time of their last order |
| Put the seconds with no leader through `bound` | They have no view, only the relays' sums. They share the chance of a failed cap, and stand beside it in `bounds/tallied.py` |
| Failed caps as a list of servers | The old way. With slices most servers are on the list, so each sum gathered most of the site. They are now plain arrays |

## In shadow

The old code drove 48 random runs (seeds from 92000001), and the new code answered every question from the same views. A difference counts from 0.01%.

| question | calls | new is bolder | new is warier |
| --- | --- | --- | --- |
| floor | 39,252 | 0 | 0 |
| confirmed: now, in 0.7 s and in 9 s | 127,362 | 0 | 33, by up to 0.07% |
| verdict's low | 42,454 | 0 | 0 |
| verdict's high | 42,454 | 1, by 0.1% | 15, by up to 0.05% |
| enough | 18,469 | 6, by up to 0.04% | 413, by up to 14% |

- **The bolder verdict** was of a stop that had ended 7 ms sooner [by its agent's date](late-confirmations.md). The old code used that date for the level, and not for the swing. My first two guesses, both about unproved caps, were wrong.
- **In the six bolder calls of "enough"** no order was outstanding, and the new figure is exactly the confirmed one. The old one was a little over it.
- **The old "enough" disagreed with "confirmed" in 352 of the 17,534 calls with nothing outstanding,** and was under it by up to 12%. In the large cases that I traced, it took a server that was restoring a checkpoint for a paused one. Floors and confirmation both knew that no order stops a restore.
- One difference had been meant, and is kept: inside a window, a server whose job has just left does not make others pause.
- The fleet's sum had the cover for *more* failed caps than rated, but not the rated share itself. At 12,000 servers that is the larger part.

The simulator used to hold the truth to the leader's levels plus its own allowance for swings. It now holds it to `Bound.high_w` itself. That found a hole at once: the bound narrowed a swing by a cap that it also allowed to have failed (8,165 W against 8,041 in a hall of two).
The swing now goes by the last proved cap.

After the switch, 100 seeds gave 152 offers that the old leader also made. Their sum was 0.998 of the old, and the median ratio 1.000. A tenth differed by over 20%, both ways; I did not trace those, and any change re-rolls a run's faults.
Of the windows that were truly kept, 185 read `kept` and 17 `unknown`, against 183 and 20.
With a change of leader every few seconds, 60 seeds broke nothing, but their offers summed to 0.94 of the old. In the two that I opened, fewer jobs counted as pausable and the baseline was lower; I did not find why.
In the simulator at full size, `rated` (seed 3100417) was offered 17.98 MW in 1 s and accepted it, where real drills of the old leader had 18.00 and 18.01. Real `thin` at 7,200 servers was offered 12.59 MW by both.

## Speed

This is the CPU time inside the bounds, floors and schedule in a mean round of `rated`, with 5% cut off and 15 MW shed, on the arrays of `bench/leader.py`. Old and new ran one after the other on a busy machine, for three stretches of 10 s each.

| servers | old | new | target |
| --- | --- | --- | --- |
| 12,000 | 5.7, 5.9 and 7.4 ms | 2.4, 2.9 and 3.1 ms | 2 ms |
| 150,000 | not run | 20, 21 and 24 ms | |

| change | part | before, ms | after, ms |
| --- | --- | --- | --- |
| A near and a far floor share one bound if nothing is to come back. Floors are also asked for a third as often, which is a separate change | floors | 1.72 | 0.26 |
| Work out proposed orders only for servers that owe an answer, and not at all while the confirmed bound is under the ceiling | enough | 0.76 | under 0.01 |
| Sums by hall in one pass; swings and late caps only for moving servers | verdicts | 1.57 | 0.97 |
| Remember stopped levels and pulses by the bytes of the caps | ripple, and the envelope | 0.72 | 0.27 |
| Courses only for moving servers | confirmed | 0.65 | 0.67 |

The last gained nothing at this size, though it now includes set-up that verdicts used to pay for. Its cost is some 200 small numpy calls, and not passes over the site.
