# A second reading of the tests that changed with the leader

**Problem.** The leader was rebuilt after `376dbd3`, and about 280 files of tests and of the lab changed with it. A test that its author eases can hide the fault that it was written for.
So someone who wrote none of them read the changes to existing tests, checks and oracles. Verdicts are from reading, unless they give a figure.

## Weaker than before

| test | what was lost | what was done |
| --- | --- | --- |
| `known/test_slow_ramp.py` | 12 of 20 seeds had come to pass, but with caps claimed as timed. With untimed caps all 20 still fail, at 43 to 51% of the limit. Timed ones give 49 to 63% | both kinds are run |
| `test_reserves.py`, as the site ramps back | The old refusal at 20 s was wrong, since the load is back by then. But the new test no longer asked | it requires the acceptance |
| a site change with a key that the format in use lacks | both of its tests went with format 2, though format 4 has the same rule | tested in `test_format_4.py` |

## The oracle of loads

It had been loosened at least six times, and no test planted a bug for it. I planted a fall that is wrong by one job in twenty, where it is meant to allow 2.5% of the baseline. It missed that both ways.

| blind spot | remedy |
| --- | --- |
| A server that was switched off counted as unheard, so a job that had ended there could be counted for ever | a server that is off runs nothing |
| The idle draw of servers that the leader had switched off could count as gone | only that of crashed ones may |
| A live job counted once for each server that it had ever been placed on | it counts once |
| A job that ended within a baseline, or later ran again on the same server, stayed in the part that is allowed for checkpoints and swings | it is taken out for the time that it ran |

The other allowances have sound reasons: fans, ranks launched in the last 6 s, and a change of leader at a hold's edge. All three only excuse a drop that counts from too little.
Two weaknesses have no remedy yet. A job that begins within a baseline is still allowed twice, and the allowance for a baseline's range is the product's own figure.

With the remedies, the oracle finds two runs of the first 224 in which a drop counts from too much, both inside the fault budget. In seed 165 it is 4.6 kW of a 43.6 kW baseline, at one check just after a failover. In seed 211 it is 3.1 kW over 87.5 kW. Both were [a job's afterglow](one-load.md#three-kinds-of-phantom-load), which a new leader took for stray load.

## Looser, with a reason

- **A fleet's refused offer** is excused if a site is lost between the two requests. That refusal is right, since a silent site counts at its peak. The excuse was wider than its reason: it covered any site, any shortfall and a bad link's whole spell. It has [been narrowed](fleet-evidence.md#stricter-checks). Drills do not have it.
- **A fleet's baselines** give only misses in random runs. A site's do too, but a site has a second, exact check, and a fleet had none. A fleet's runs also ignored their sites' oracles of loads and of rises. They [now have all three](fleet-evidence.md#stricter-checks).
- **`checks/held.py`** allows for boots, and for a move before the start that lowered the scope. Any fall counted as lowering it, however small, until [that was tightened](#undoing-what-was-loosened-unseen). `checks/baseline.py` keeps its tolerances.

## As strict as before

- The oracle of shares reads the logs more often, and checks the same.
- `test_calendars.py` makes all of its old restarts, and more. `oddities.py` and `test_calls.py` only gained cases. Late copies of a fleet's requests are tested in `tests/fleet`.
- The tests of running beside 0.2.0 and 0.3.0 went with that behaviour, and one known issue with them. Both releases' stored data is now in the upgrade test. `test_rescoping.py` tested a set that no longer exists.
- Of the other tests that left `tests/known`, two plans and the return from a save are kept. The one that asked for a new job's true draw before any reading was wrong, and its successor is strict on the unsafe side in every second.

## Four reports that had no test

| report | finding |
| --- | --- |
| A new leader forgets the load behind an offer | A bug against the second guarantee. Two of 20 jobs end during an event, and the offer is taken after 1.7 s: accepted 3 times of 3, and refused 3 of 3 if the leader is killed. It is now a known issue |
| A new leader forgets a window's debt of energy | True, but I could make no miss of it. Heavier jobs and stuck caps, with a kill 1 to 3 s into the window, left only credit (9 runs). The two random runs with most debt of the first 30 still pass if none is ever repaid |
| 12,000 servers were still measuring stops after 330 s | No fault. The fleet was steady at 344 s, and [that site alone takes 350 s](only-measured-counts.md). The manual says about 6 minutes |
| The ledger's size passes only on constant power | Half true. With noise an old event takes 826 bytes for 696, under its limit of 1,000. A year takes 15.14 MB for 13.75, over its limit of 15. It is now a known issue |

## Undoing what was loosened unseen

A later reading found eight changes that nobody had listed. Each was put back in its strict form and run.

| what was loosened | the strict form | now |
| --- | --- | --- |
| seed 1 of the large draw was dropped | passed | restored |
| smoothing might cap down to a quarter of the limit | passed at a third | restored |
| a tolerance of two failed caps in `test_unheard_pauses.py` | failed, by [a real stall](silent-slices.md#room-that-a-plan-set-aside-and-could-not-use) | restored, and the plan is mended |
| a site meter's overhead of 10% | drew floors that no scenario may have | 30% again, and only the floor is clipped |
| a wrong swing excused every server's bound | failed on 5 of 6 seeds, while the job was first watched | excuses that job, by what the leader has yet to see of it |
| any standing limit excused an old baseline | is wrong under a limit that binds | only such a limit does |
| any fall after a move began a hold | | it must be 2% of the event's depth, and last |
| no check of bounds or of the book on worse hardware, in 81 of 200 large runs | bounds failed on 7 of the first 26, all with slow caps or fans | both are on for smoothed sites, less what that hardware explains |

The last found a wrong answer at once, in seed 101: [meters' errors were taken for a fast swing](smoothing.md#fast-swings-with-a-small-allowance). Other draws on worse hardware still have neither check.

## The changes after `42306810`

Again, a reader who wrote none of them read every change to existing tests, draws, oracles and checks.

| change | verdict | what was done |
| --- | --- | --- |
| `known/test_slow_ramp.py` was replaced by a test with another workload | **Weaker.** The old workload gives the same figures as before to three digits: 43 to 51% of the limit with untimed caps, and 49 to 63% with timed ones. The gain is from early rounds, which it does not have. But 12 of its 40 cases had passed, and they went too | It is back in `test_pace.py`, with the old bound for those 12 and a floor for the rest. Untimed caps are among the README's limits |
| The lease check counts from the lost quorum once a server's own cut has ended | Right, but **wider than its reason**: it did so however late the cut ended | Only a cut that ends within one lease of the lost quorum counts so |
| A gang whose `save` raises must go on or fail in 600 s, where the known test asked for 2 | **Weaker, and the old bound was wrong.** Its twin, a peer that is only slow, would lose work. No test had the default | The default is tested, and the wait is among the README's limits |
| Starting pods are sliced, and no longer only capped | Sound: one whose probes were not lent the time is still only capped. But the whole-offer test now asks a rule that never reads a pod's status, so it cannot see a node that thaws an evicted pod | The node's own slicer is tested with such a pod |
| A lone failing job is given up after five tries | As strict. A bad server failed a sound job before too, after 25 minutes, and such a job has no checkpoint to lose | |
| A `step` job on a read-only disk, during an upgrade, became a limit | [The argument](slow-failures.md#a-dead-or-hung-state-disk) holds, and the test requires the honest report | |
| The page's test of a rack no longer sheds | Weaker, after one failure in six that was never reproduced. `test_rack_events.py` holds the baseline to 1.5%, and shedding to true power | Its author made it shed again, and it now checks true power too |
| The oracle of running sums takes the leader's word for which servers it has given up on | Looser, with a reason. Each counts only by its lease's end, however many they are, and true power is judged as before | |
| Under a minute's ramp, leases may outlast 9.25 s | That is the promise, on such sites alone. The simulator holds each server to its own grace, and drills hold it only to the longest | |
| A broken minute's ramp is excused as a `steep request` | **Wider than its reason.** An event counted as steep at the level where it was held, so any over-shedding excused itself | Only three of the site's largest jobs beyond its drop are excused |
| The oracle of loads also counts a job that waits for a server where it once ran, and a given-up rank that a new leader takes for stray load | Looser, with reasons. Each adds only that job's own ranks | |
| The rest | As strict, or stricter | |

## The changes after `7eb23891`

Again, a reader who wrote none of them read the changes to existing tests, plans and checks, and the mended fault scripts.

| change | verdict | what was done |
| --- | --- | --- |
| `test_those_jobs_are_then_measured_themselves` wants 39 of 40 jobs, and the last 300 s later | The reason holds: that job is saving, and is measured 265 s later. But **wider than its reason**, since any job could be late | The late job must be saving. With no routine saves, all 40 are due at the old time |
| The known plan 61000246 begins with a limit, since its drop is now refused | Sound: the refusal hid an open bug. Against 17.5 kW a minute, the old plan counted 24.4 kW on `7eb23891`, and the new one counts 23.8 kW now, both up to 183 s. But the plan as drawn was no longer run | That plan passes, and is kept among the stored ones |
| `test_gaps.py`: spare gangs have rungs above every cap, where they had none | Looser, with a reason: the ladder must reach the floor, and a target comes before the ramp limit. Its cut and its limit on true power are the same | |
| On real Slurm, a job that leaves an ended reservation may log `limit_not_set` | **Wider than its reason.** One refusal is by design, and any number pass | It allows one |
| A hall's drop that follows a firing has 20 s of notice, where it had none | **Weaker.** It gained a second hall, but lost two cases that still pass | Both timings run |
| A killed keeper's orphan is ended by the runner, and not by the test | Right for the new behaviour. But the orphan now dies at once, so the test can hardly see an exit code that comes without proof | Its orphan now outlasts the first kills |
| Upgrades are tested beside 0.5.0, and not 0.4.0 | Stricter: whole plans, and the unmodified gang must save. Cases of running in format 4 went with that behaviour. Later fields are now made by trimming format 5 | |
| A sandbox waits for its first baseline | Follows the new refusal of drops in a site's first 10 s | |
| Slurm's steps and suspended jobs, probes' timeouts, a limit beside another buyer's drop, a guest that asks again, a loader with no handler | Each old test asserted or used the bug. Tolerances are the same | |
| The script of `srun`'s wait forces its drop as a mandatory order, and that of suspended jobs takes a smaller offer | Their verdicts are the same. The old offers were the bugs | |
| The script of an old leader upgrades the controllers first | It leaves the trigger out. So it shows that this order is safe, and no fix | |
| The rest | As strict, or stricter | |
