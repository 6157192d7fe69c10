# Routine work under a limit that never ends

**Problem.** Five things waited for a time with no limit: baselines, the learning of draws, the measuring of stops and caps, routine checkpoints, and the hourly record of offers.
A standing limit never gives them one. A sliced job would work for days with no checkpoint. A job that draws more than it declared would stay capped at its declaration, even far under the limit.
And new jobs would never have their stops measured, so the floor would rise until no job could start.

**The rule.** Routine work waits only for the first 5 minutes of a run of events, and never for a standing limit. Where the limit is in a job's way, the job gets a *turn*.
A turn changes only prices and aims in the plan. The bound is checked against the limit as before, so a turn cannot endanger it.

## Learning a draw

An agent learns only while its server has no cap, and a limit caps every job.

| option | outcome |
| --- | --- |
| The agent also learns under a cap that it is well below | Not built. It teaches nothing about a job that sits at its cap, which is the case that matters. It would also learn too little from the low half of a swing, from a rank whose peer is paused, and from a raise that the hardware ignored |
| Share the spare room out as looser caps | Not built. Every move of the limit would change every cap, and a limit that binds has no room |
| A turn, with the job at its peak in everyone's view | Built first. A standing limit booked at its lowest floor then showed as at risk in 38 or 39 of 40 seconds, on each of three sites, since floors counted the peak too |
| A turn, with the job at its peak only in the plan's view | Chosen: 0 of 40 on all three. The agent is unchanged. Rounds with such a turn work out the bound twice |

A limit over the busy servers' peaks is left out of the plan, so it caps nothing.

## Checkpoints

Only a running job can save. I first only made the due job the last to be paused. On 24 servers it then waited over a minute, with the plan wanting it to run: a resume needs 1.8 kW of cover for a failed cap beyond its 2.6 kW,
and the plan had left 4.4 kW in all. The plan now aims lower by that cover while such a job waits. A turn is given only if the limit can afford it, since a job that outbids all others and still does not fit pauses the whole site.

## Baselines

| option | outcome |
| --- | --- |
| A standing limit's seconds are always free | My first design. An event just after a short, deep limit would count from the dip, and the drills' terms say that those seconds are not free |
| Renew an old baseline from the table of loads | A baseline would no longer be a mean that a meter can confirm, and a drop could be sold that the grid never sees |
| Not free for 30 minutes, and free from then on | Chosen. A new leader under an old standing limit takes the 30 minutes to be over, which can only make a drop deeper |

A run of events still keeps its first baseline, less the load that has gone. That needs no free time, but does not count load that has come since.

## Found on the way

A sliced job that had not been launched was never launched under a limit that binds. Its stop was unknown, so the planner took its slices to run 99% of the time, and valued the launch at 1% of the job.
It now counts as making no progress.

## Results

| run of `bench/standing.py`, 16 servers | limits | leaders | highest sample | longest overdue checkpoint | controller's memory, middle and last third | unused share |
| --- | --- | --- | --- | --- | --- | --- |
| 10 hours | 17,993 | 60 | 102.3% | 10.5 s | 2,369 and 2,372 kB | 12.8% |
| 3 hours, with one leader | 5,393 | 1 | 102.0% | 5.2 s | 2,173 and 2,371 kB | 12.5% |

The second run is too short to show one leader's memory flat. In the first, a store's memory grew from 83 to 93 kB, and the ledger from 224 to 304 kB.

**What it costs.** On `follow` at 600 simulated servers, with a ramp of 0.2 MW/s, work lost went from 7.22% to 7.78% on one seed, and from 6.74% to 6.83% on another. The unused share did not rise.
With its limits far over the load the two seeds lost 0.56 and 0.04 points more too, so the cost is that of the checkpoints which used to be put off, and not of the turns.

## Not done

- The servers that an event has switched off stay off while it lasts, although jobs wait for them.
- A job that is worth less than the price of a watt stays frozen, or unlaunched, for as long as that is so.
