# What an event will cost each team

## The problem

A preview gave one figure, for the whole site. A tenant wants its own, and there an error shows most: a plan floors the cheapest jobs first, so all of a small error in watts lands on the one team at the margin.

`bench/previews.py` makes each of the 13 groups of jobs in `rated` a team, on 12,000 simulated servers with no fault. It previews an event of 45 s, takes it, and reads each job's progress from the plant.
A loss of 58% had once been foreseen where the truth was 70%, under slices. With the throttle, the site's own figure was already close: 39.1% for a true 40.1%, and 52.2% for 50.7%. Single teams were not.

## Two causes

**The first shot.** An event that is due in 1 s throttles more jobs than its plan needs, until the caps bite. Those jobs come back at the ramp's pace. One team lost 81% in the first 5 s and 24% from then on, and the preview knew only the plan.
It now asks `first_shot` too. The extra throttles are charged for the time that a cap takes to show, one slope, and half of the time that the ramp needs for them all.

**The aim.** The preview planned for the window's opening, with the swings that jobs have when they run freely. But throttled jobs swing less, and after half a period the mean needs no room for swings. So the real aim is higher, and the last team is spared.
The preview now plans for the middle of the window, and once more with the first plan's swings. That costs a second solve.

The first shot changes only events that are due before caps settle, so the second row shows what the aim gains by itself. The first row has both changes.

| event | the worst team before: said, true | the worst team now: said, true |
| --- | --- | --- |
| all of the offer within 1 s | 21.4%, 31.1% | 13.8%, 6.8% |
| all within 10 s | 79.5%, 66.9% | 81.7%, 82.3% |
| 30% within 10 s | not run | 21.4%, 24.2% |
| 30% within 1 s | not run | 55.5%, 61.8% |

## What is left

Every team is within 7 points, but a small loss can be out by as much as itself, as in the first row. Jobs come back from a first shot in the order of their worth, and the preview charges them all alike.
No preview knows of faults. The servers that `rated` cuts off cap themselves, whoever's they are, and that was not measured by team.

## Standing limits in a statement

Their losses were logged, but only added to each team's total. A month can begin in any time zone, so a sum by month would not do, and one by hour would be 10,000 rows for each team.
The ledger keeps hours within a day of a month's edge, and one span for the rest: 49 spans a month, each with its 20 costliest teams.
