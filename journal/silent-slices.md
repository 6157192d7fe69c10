# Rising beside servers that may be slicing

**Problem.** `rated` had delivered 106% and lost 40.8% of the work. On the rebuilt leader it delivered 115% and lost 49.8%.

## How we knew

A one-second event must pause enough to be met before caps land, and with 5% of the servers running free. Five seconds later the site is 3.2 MW under its target, and has to climb back.
The meter showed it climbing at 0.03 MW/s until the cut-off servers returned, and ten times as fast from then on. That is the book's least pace. The leader alone, with arrays for agents and shifts added to them, did the same:
swings claimed 240 kW of the 950, and the ripple 650 to 780, though the true ripple was 130.

The 600 silent servers had been told to slice, and had never answered. The leader filled their gap by shifts, which is right if they did not hear. [A later rule](what-may-follow.md) made the book claim
for the other case too, in which they do slice, on top of the shifted jobs. The difference is 450 to 960 kW, as their gangs' phases fall. The old figure was better because nothing claimed for that.

## Options

| option | |
| --- | --- |
| Drop the claim | Rises would be ordered on top of a beat after a one-way cut. That was a known wrong answer |
| Let an agent whose answer was never confirmed stop slicing | A failure would raise power, and the doubt would only move to the confirmation |
| Order rises only while the doubted beat falls | An order may land at any time in 0.5 s, which by arithmetic leaves about 0.08 MW/s |
| Leave out the swings of servers that have capped themselves | Built too. The first try changed nothing, since it trusted only caps on jobs that this leader had read |
| **Even the slices half way between the two cases** | Each case then has half of the beat. It also halves the beat that the leader's own shifts would make after a one-way cut |

On arrays, with the whole one-second offer and a change of leader. The two seeds have doubts of 643 and 799 kW.

| | work lost, % | delivery, % | recovery, s |
| --- | --- | --- | --- |
| before | 40.7, 46.9 | 115.9, 122.2 | 43, 62 |
| the hedge, with a claim for each case by itself | 37.1, 41.0 | 111.4, 115.9 | 43, 44 |
| and releases that even the ripple go first | 36.4, 39.9 | 110.8, 114.3 | 40, 41 |
| and lapsed servers' swings claim nothing | 36.1, 38.2 | 110.3, 112.4 | 40, 40 |

Three things undid the hedge at first. The claim ran from the lowest trough of any case to the highest peak of any, though no rise can begin in one and end in another. The planner sliced further jobs to flatten
what the hedge had bent. And the usual shifts began whenever the known ripple passed half of the limit. All three now go by the hedged ripple. A doubt of 960 kW still leaves little more than the least pace.

The hedge is a true beat of up to 35% of the limit, where there was none. On a small site one server's slice is more than that, so it is used only where slices are fine.

With real processes and the first two changes, `rated` on seed 930201 went from 115.2% and 49.8% to 110.0% and 44.0%, and its recovery from 48.8 s to 41.5 s. With the third it gave 108.9% and 42.3%. Each is one run. So the old figures are not quite regained.
What is left is mostly gangs of 64. One claims 166 kW and up to 120 more for the gap that it leaves, and about 180 are free, so it holds up the queue for seconds and then goes in parts.
To release it during its own slice, while lone jobs are shifted into its place, would be the next step.

## Room that a plan set aside and could not use

A test of a site of 20 servers had been given a tolerance, which hid this. The plan chose to resume one more job. A resume needs room for its cap to fail beside the silent server's, which the limit's slack did not have.
So it waited for ever, and 9% of the target went unused. While servers are silent, the plan now leaves such jobs paused and gives their power to caps.
To lower the aim by that cover, as is done for a launch, would have cost it in every event, whether or not a resume was waiting.
