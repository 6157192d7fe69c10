# One book of falls

## The problem

Under `ramp_mw_per_min`, rises passed one book and falls passed none. Each feature paced only its own part, and took the whole pace for it.
Model testers showed five pairs on real daemons, at 130 to 217% of the limit, all with no fault. Each has its file in `bugs/`.

## What was built

Falls are of three kinds, and each kind is paced where its facts are known.

| kind | rule | where |
| --- | --- | --- |
| commitments | Each claims what the site's meter would lose, and they take turns. What does not fit is refused. | `control/power/shared_pace.py` |
| the same, with no leader | Relays' stairs come as late as they can. Leases end in the time that is left. | `control/power/leaderless.py` |
| falls that can wait | They get what the last minute has left, less what glides need in the next. | `control/ramp/falls.py` |

A commitment's spill into other halls is read from the curve that its footprint already used. That curve moved to `spills.py` and gained its inverses.

The figures for before are the testers'. Where the table has none, their script failed and its figure was not kept.

| script, on real daemons | before | after |
| --- | --- | --- |
| two programmes | failed | the second is refused; 67% |
| a limit beside an event | 130% | 71% |
| a hall's event on a spread job | 170% | refused |
| relays' stairs beside ending leases | failed | 82% |
| smoothing | failed | 26% in the minute, 34% of the 15 s allowance |

## Options that were weighed

- **One gate in the governor, through which every lowering passes.** Not built. The governor could only delay an accepted target, and the target comes first. Room has to be settled at admission.
- **Keep room for all that a standing limit may send.** Not built. A standing limit's range is nearly always more than the pace gives, so every other hall would be offered no gentle drop for as long as it stood. Two feeds could not both be booked. So a limit counts from when it is sent, and one that finds no turn still breaks the limit. That is an open bug, with a test in `tests/known`.
- **Count every watt beyond a drop.** An offer stands for each smaller drop, so one small job in two halls would have cut its hall's offers to a gentle drop. Up to a tenth of the limit is therefore free, out of the 30% that is never planned for.
- **Pace the falls that can wait by the last minute alone.** This was built first. The stored plan 61000215 then reached 130%: a cancel of 40% of the limit went just as a glide began. So room is also kept for the next minute's glides.
- **Keep room for the next minute, and ignore what a glide has just taken.** A cancel then went 10 s into a glide, since its own line sinks more slowly than a glide does. The two are now added.
- **Leave a gap in the leases for every target's stairs.** A target for the whole site needs every lease, so one that was put off would only be capped by a timer instead. That gap was dropped. It was noticed since it changed one test's run, whose verdict then read `unknown`: beside a silent hall, the upper bound passed the limit by 140 W for one second. That margin was not traced.
- **Give every step of a standing limit a turn.** The work grows as a cube: 128 steps took 1.2 s of each second, and 16 standing limits may have 512. Only each one's first two steps and its last now take turns. The others glide by themselves, as before.

## What it costs

- A hall or rack whose jobs reach outside it is offered less. With one job in two halls and a limit of 10 kW, a drop in 20 s is offered 1.7 kW, and accepted from 2.3 to 7 kW as steep. Before, the limit played no part in that offer.
- A second programme gets only the pace that the first leaves, until the first has its drop.
- Seven jobs of a quarter of the limit each, cancelled together, end within 155 s. A large job's cancel waits for a glide to finish.
- Smoothing sinks at a little over half of the pace, since a swinging job's readings make the level noisy. Under a limit of 20 kW, one job fell by 9 kW in its first minute, and the swing passes `ramp_mw_per_s` meanwhile.
- Sites with no such limit decide as before.

## Under other seeds

The stored plans 61000215 and 61000246 lose every agent or relay during a glide. At cedd79f2, under the seeds 1 to 30, 61000246 with its limit passed every time, and 61000215 failed twice.

- **Seed 26, at 106%.** Every agent is cut off for 63 s, and the site waits at its safe caps while the glide's line sinks below them. They return 13 s before the deadline, and four jobs are paused within those 13 s. The target comes first, and no server pauses its job without an order. No mend was tried. It is `minute-ramps-61000215-seed-26` in `tests/known/plans`.
- **Seed 18, at 110%.** This comes before any agent is cut off. An event is cancelled and sent again 40 times, and a job of a third of the limit is stopped in one of the gaps, 0.2 s before the next request. By the trace it is the first item under "What is left".

Of 36 fresh seeds of `--minute-ramps`, none broke the minute's limit. Three failed a check of the envelope, as they did before.

## What is left

- A request is admitted without regard to a cancel that has just gone. A job of a third of the limit, and then a glide at the full pace, can add up to just over the limit.
- A gang that is too large to stop still falls in one step when it is cancelled or ends.
- The plan `minute-ramps-536107899` still fails. Its meters lag by 0.93 s against a rating of 0.5. A second after two jobs were paused, their readings still showed them running. The leader took those 9.2 kW for load that it could not shed, and refused an offer that it had already shed for. No mend was tried.
- Orders still have no expiry, and pauses are still not logged before they are given.
