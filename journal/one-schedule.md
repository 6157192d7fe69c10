# One schedule that promises and acts

**Problem.** Aimed runs on 53c26d2 had events accepted and then missed in seven ways. Reading the code
showed four separate estimates of the same thing: `Admission._floor` for requests, `Shed._worst` for
orders, `Evacuation._needed` for parking, and `Room.bears` for starts. Each miss was a place where two
of them disagreed, or where one knew something that the others did not.

| miss | who knew | who did not |
| --- | --- | --- |
| 120 s safe points, 13 times the target | the floor's pauses | the floor's parking |
| three halls, 54% over | nobody: each event had all the storage | |
| after a cancel, 29% over | the ramp | the floor |
| cancel and resubmit, 32% over | the log, a few ms later | the floor |

## Options

| option | why not, or what it cost |
| --- | --- |
| Mend each case in its own estimate | Seven patches, and an eighth case the next day. Not built. |
| Log a schedule with each acceptance, and carry it out | Jobs end and servers go silent, so it is stale within seconds and needs a second planner to repair it. It would also be a stored format. Not built. |
| Make the schedule afresh from the present state, for every question | Chosen. A new leader gets the same one with nothing logged. |

The risk of the last is that a schedule which held a moment ago does not hold now, though nothing went
wrong. Three things keep that rare. Slots assume 58% of the storage at Halvard and half the ramp, so the
real work runs ahead. A job that is already leaving counts one safe point, not two. And a request or a
start is refused only if it makes a commitment *worse*, so one that is at risk does not block all else.

## The floor for every number of parked jobs, in one pass

A slot needs the least number of jobs that reaches a target, and an offer the most that fit a time. The
cover for the worst 5% is a sum of the largest losses, which changes with each job parked, so my first
plan was to bisect on whole floors. But for any threshold t, the m largest losses add up to at most
m t plus each loss's excess over t, and that adds up job by job. Three thresholds and three cumulative
sums give the whole curve. It is an upper bound: against brute force on 40 servers it is never under,
and never over by a gang (`tests/control/power/test_floors.py`).

The leader now parks in that same order. Before, it promised by firm watts and parked by plain watts
for each gigabyte, on the argument that this "can only do better". That was one more pair of estimates.

## Events that overlap a slot

A paused job cannot checkpoint. The old rule gave a parking event all the time before it, and so
refused even 1 kW. I considered working out, for each pair of events, whether the one could spare the
other's list of jobs. The lists change as servers go silent, so I took the superset: an event is
*gentle* if it can be met with every job that could be parked still running. That is one more floor
for each scope, however many events there are. The planner treats those jobs as the last to pause,
not as unpausable, so that a fault still costs the later event and never the one in force.

Parks made for one event are not credited to a later one until the servers are really off. That loses
offers for two deep events back to back. Crediting them needs a rule for the first being cancelled.

## Time limits

Leaving out every job that will have ended would offer a day-ahead drop down to an empty site, and
then have no load to drop. So admission counts every job as staying, and only *keeping* a commitment
(starts, the alarm) counts on jobs ending. Earlier events hold jobs back and lend them that time, so the
limit that is safe is the event's beginning less the length of all events before it.

## Wrong guesses

- **That offers only race with other events.** The wider simulator refused offers because a queued job
  started, or a server began to boot, in the 20 ms between offer and request. Holding starts after every
  offer would let a polling page stop the queue. Now a start is announced: offers count it at once, and
  it is logged when the offers that did not count it are a second old.
- **That the meters' error is independent of swings.** A gang in its high phase showed as 6.9 kW of error
  and had 6.9 kW of cover too, so its own offer was never confirmed. A reading is now held against the
  nearer phase.
- **That the aim can use the swings of the jobs that run now.** Resuming a gang with a 37% swing was
  charged its mean. It went 4.6% over, the aim fell, the gang was paused, the aim rose, and round again
  (seed 738 of the draw at 8547151). The aim now allows for the swings in the plan.
- **That unregistered load is obvious.** A quarter of the way from idle to the lowest cap missed a job in
  its low phase, and its server was switched off (seed 1027). Anything past meter error now counts. The
  looser line only decides whether a server may be given a job, since a wrong `idle_w` must not idle a site.
- **That a gang's turn can simply be kept.** With endless jobs in the way, free servers stayed idle for
  ever (seeds 453, 552). The wait now has gaps at doubling intervals, so both kinds of job get through.

## What was still missed after the first version

The first version passed the seven inputs. Someone who had not written it then aimed at it, and found 19
faults. One model ends disagreements between estimates, but not the things that the model leaves out:

| left out | now |
| --- | --- |
| A start uses ramp and storage itself, just when parking needs them | a start is judged with its own rise and restore in the schedule |
| A job that is cut off outlives its time limit | near a booking it counts as one that may linger, in the cover for the 5% |
| A parked job's servers went to others, and a move's destination too | each is kept for its job |
| Moves took away the load that a hall's booked drop was to come from | no such move is made |
| Jobs ended while an earlier event froze the baseline | the fall comes from the jobs that there are, so it also survives a failover |
| A postponed event went on parking; a limit above the load kept jobs parked | parking follows the schedule, and nothing else |

One stays open. Each new cut of 5% restarts the checkpoints that it touches, so a partition that keeps
moving can outlast a slot. The budget is one set of 5%, and `docs/guarantees.md` says so.

Making the schedule afresh had a cost that I had not counted. With a year of parking bookings under an
hour apart, one offer laid them all out a hundred times, and caused an election. Slots are laid out
backward from each deadline, so a request can move only those near it, and only those are laid out again.

A sweep of 6,000 simulated runs then had 27 findings, and the next 6,000 had 7. Three of the seven:

- **A miss of 3.5% on 33 servers (seed 13780).** I blamed a stuck cap on a resumed job, but that was
  covered. The site meter's overhead had been measured at 34 kW, as -250 W of noise, and was still
  believed at 12 kW after the meter went silent. Shrinking a negative overhead with the load would have
  mended this seed, but not the same error hidden in a real cooling load. So any overhead now counts 1% of
  the fall in load higher, until it is measured again. Offers on a metered site lose 1% of the load.
- **A false `missed` (12037).** A successor took its predecessor's fresh meter reading as proof of its own
  guesses about servers that it had not heard.
- **The ramp 0.7% over (13148).** A gang's own step was 82% of the limit, and the least pace of 20% came on top.

The next 10,000 had about 25, and again the misses came from what readings cannot show:

- **Three windows' means were up to 1.6% over (25512, 28955, 29053).** Unregistered load is known only by its
  readings, so it counted as measured while its caps fell. The readings lagged the site meter, the overhead sank by
  up to a quarter, and the leader spent the difference. Ignoring the meter while such servers change was my first
  fix. That kept a bad first reading for as long as they kept changing, so now it may rise then, and not fall.
- **A hall of 7 servers was 4.8% over (27542).** Room was left for one stuck cap, but not for that job then writing a checkpoint.
- **Four false `missed`.** I first blamed the straight line across a gap in a relay's sums. That was wrong too, but it
  was none of these. In two, a new leader took a silent job to be running that its predecessor had paused. In one it
  believed a lagging meter. In the last every server had lost power, which silence cannot show.

One more wrong guess: a rolling restart under a 600 s event sometimes gave jobs new tokens, and I took it that restarting
agents got them parked. Making parks wait 20 s failed the test 10 times of 10. With no fault at all, 0.1.0 parks the same
eight jobs, rightly, and the test had been racing that. Its event is now too short for parking to pay.
