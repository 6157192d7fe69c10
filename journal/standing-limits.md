# Standing limits

## The problem

A grid that moves a limit every 2 s could only amend an event. Each amendment could be refused, each was kept for ever, and the thousandth was the last, after 33 minutes.

## Where the promise lives

| option | outcome |
| --- | --- |
| Each limit becomes an event, as a reserve's firing does | Not built. It gets a verdict and a report for nothing, but makes 43,200 events a day. |
| One event at the floor, in the agenda's list of limits | Not built. All that reads that list would act on it: jobs would be moved and parked for a floor that may never be asked for, until an end that never comes. |
| **A claim beside the reserves', called a band** | Chosen. The gate, switching, maintenance, site changes and schedulers' holds already go through claims. Booking shares the reserves' code. |

The limits in force go only to the governor, so a new limit does not rebuild the agenda. The log keeps the latest limit and a short staircase of what is owed.
A default is ordered as half a number after the limit that it replaces, so it loses a race with a sender that has just come back.

Admission keeps a whole failover out of every deadline, since a delayed limit cannot be refused. The cost is that deadlines under about 2 s get no useful floor:
on `small`, which draws 273 kW, 4 s gives 103 kW and 1 s gives 284 kW. A trigger through the relays, as reserves have, would mend that. It is not built.

An event's judge needs the whole window, so standing limits have their own, which goes a second at a time. Its rows get coarser with age in fixed tiers.
Halving the older half whenever the list is full was dropped on paper: everything over about 90 minutes old would have ended in one row.

## What tests found

- Seed 99 of the new draw was 20% over in the last half second of its period. The judge skips the second in which a period ends, so it was done early, and closing the record lifted the limit. Closing now waits until the end is past.
- Odd requests found that a time such as `9999-12-31T23:59:59-23:00` overflowed as it was forwarded to the leader. Only `start` had been checked. Now every request is.
- Outside an event, Slurm's jobs were lent time only after 30 s of slowing in a row. A moving limit slows a job for less, again and again, so under one every second is lent.

Seeds 1 to 200 had two more findings. Seed 58 was a fault in the envelope's oracle. Seed 9, a wrong load past the fault budget, no longer showed after other changes, and was not traced.

## The unused share

`follow` passed on its first run, but the target for its unused share is 6.5%, or about 132 MJ. Megajoules by phase, before any change:

| run | unused share | work lost | until the cut | cut and after | at the floor | the rise from the floor |
| --- | --- | --- | --- | --- | --- | --- |
| real processes, seed 6101 | 7.9% | 7.43% | 29 | 12 | 7 | 119 |
| real processes, seed 6102 | 7.9% | 7.57% | 16 | 29 | 7 | 115 |
| simulated, seed 6100 | 8.8% | 8.05% | 31 | 36 | 7 | 112 |

The guess had been that each new step's caution would cost most. It is the rise from 26 MW, which runs at 0.25 MW/s under a ramp limit of 1.
A trace of the book showed why. Of the usable 950 kW in a second, jobs' own swings claim 350 and the slices' ripple 270. Resumes keep up 80% of the rest.

The ripple sat near the 300 kW that is tolerated, because releases only had to make it no worse. The branch `even-releases` lets those that even it out go first while many wait.
The model replays the 3,655 pulses of a real run against the book's arithmetic. It reads about 0.04 MW/s high.

| order of releases | model's pace, MW/s | model's mean ripple, kW | real processes, seed 6102 |
| --- | --- | --- | --- |
| by worth, as before | 0.30 | 206 | 7.9% unused, 7.57% lost |
| even first, in one batch as large as the ripple | 0.32 | 161 | 7.6% unused, 8.09% lost. The extra loss came during the cut, before any long queue; the rise lost less |
| even first, 30% of the ripple at a time, as on the branch | 0.35 | 127 | not yet run |
| no ripple at all, as a bound | 0.49 | 0 | |

It was [merged later](silent-slices.md), for queues of 100 jobs or more.
Nor is it enough for 6.5%, which needs about 0.4 MW/s. The swings' claim is what is left. Capping the large gangs at their troughs while the queue is long would free it,
and by arithmetic gives about 6%. It was not built: it slows the most valuable jobs by about as much work as the quicker rise wins back.

## A mandatory limit and far promises

**Problem.** With a floor of 70 kW, a load of 77 kW and a reserve booked 30 days ahead, a mandatory limit of 40 kW gave about 60 kW on real processes. The gate was asked about the ordered level for the standing limit's whole period.

| option | against |
| --- | --- |
| Leave far promises out of that one question | The agenda would still show them as at risk. Reasoned, not built |
| Work out when to come back up, and log it | New state, which every new booking would outdate. Reasoned, not built |
| **The agenda takes the ordered level to last 5 minutes plus the ramp's time, and the floor after that** | A promise that is accepted later can also ease the limit, once it is near |

The question is asked each second and looks 30 s further than the agenda does, so the limit is eased before any alarm. Parking and a reserve's baseline needed no rule of their own.

**What I first missed.** After 30 minutes the baseline sinks to the limit, and the far reserve then showed as at risk. During such a limit, and for 5 minutes after it, booked reserves therefore count on the table of loads if that is higher. Offers still go by the baseline.

## A reserve under a standing limit

**Problem.** On 12 real servers, a reserve that was called while a limit stood at its floor read `unknown`, and paused every job. No draw of the simulator had both.
A simulated copy was worse: it gave 91% of what was sold, and the verdict blamed too little load.

I first suspected the doubt in the baseline, which was two thirds of the reserve in the real run. But the site was at 39 kW under a limit of 48.8 kW. The peaks of its slices must fit under the limit,
so the mean lies lower by their ripple, and admission had allowed only for the largest job and the swings. Events had the same gap.

| the ripple that admission counts | on 12 servers | against |
| --- | --- | --- |
| that of all jobs together, which floors already have | 3 kW | The governor's part of the jobs made 8 kW |
| that of the worst possible part | about 8 kW | It grows with the site: by arithmetic 26 kW on 40 servers, where 5 to 8 were seen |
| **that of a random part, by its variance, and at most what the ramp allows** | about 8 kW | A chosen part can be worse, which the room for the largest job has to take |

The lowest floor beside that reserve rose from 48.8 to 55.7 kW, and the firing is kept. On the reference site the limit's 3% is more than any ripple that the ramp allows, so nothing changes there.
On the real servers one firing is now `kept`. A second, with the leader killed, is still `unknown`: after a resume the upper bound was 3 kW over the truth for two seconds.
`simulate --mandatory-limits` now draws reserves under limits.

## Late limits

A leader that was starved for 1.5 s marked limits as up to 0.54 s late, because each was promised as if it were at the floor. Now a delayed limit is held against the floor for the time that it has left,
which costs one bound and only then. Keeping more than a failover out of every deadline would have raised every floor, for a fault with no upper end.

## A dead adapter

| option | against |
| --- | --- |
| Alert when no limit has come for a while | A grid may send none for months |
| Each adapter serves metrics of its own | Silent unless the operator adds a scrape target, and status and the page would not know |
| The leader remembers who has polled it | A failover forgets a dead adapter |
| **Adapters check in, and the first check-in is logged** | A retired adapter has to be forgotten by a command |

## Holding swings during a climb

**Problem.** The rise from the floor made three quarters of the unused share, and 24 training gangs made four fifths of the variance behind the swings' claim.
I had thought that to cap them would cost as much work as it wins. That was wrong: they lose 2 to 3% for 20 s, and thousands of sliced servers come back 8 s sooner.

| `follow`, real processes, one run each | unused share | work lost | MJ until the cut | cut and after | at the floor | the rise |
| --- | --- | --- | --- | --- | --- | --- |
| before, seed 6102 | 7.9% | 7.57% | 16 | 29 | 7 | 115 |
| gangs held at their light phase, seed 82021 | 7.2% | 7.79% | 16 | 32 | 10 | 94 |
| with that, even releases, and smaller claims for silent servers and sliced jobs, seed 82022 | 5.2% | 7.59% | 17 | 20 | 6 | 67 |

With even releases already in, holding took the rise from 85 to 74 MJ, on arrays that stand in for the servers.

A gang is held if the room that it frees over the climb is more than its own return will claim, so no size had to be chosen. My first rule for letting go went by the ramp limit alone.
Under a very tight limit some small gap would always have been left, and the gangs held for ever. The gap must now also exceed their swings.

## On fresh seeds

The 5.2% above did not come again. Both later runs on real processes kept every limit, and missed both aims. Megajoules are a rough sum from the meter.

| seed | unused share | work lost | leases lapsed | MJ until the cut | cut and after | at the floor | the rise |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64000012 | 11.5% | 8.96% | 14,064 | 20 | 17 | 17 | 192 |
| 64000017 | 7.8% | 8.53% | 600 | 35 | 56 | 10 | 67 |

The first was my mistake: at 173 s I started a third cluster of 12,000 servers on the same eight cores, and status reads slowed from that moment.
The second shared them with one other for its first 48 s, and showed no sign of being starved. Its rise was as quick as before, and it lost in two other places.

- After the first limit it paused about 800 servers, and was 2.3 MW under. The other run paused none there.
- While the servers were cut off, it stayed 1 MW under the limit. The other run was within 0.3 MW after 15 s.

Neither is traced. The second looks like [a new leader's count of paused servers that it cannot hear](what-may-follow.md#the-site-that-stayed-20-under-its-target), which I did not check.
