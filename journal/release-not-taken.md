# The release that was not taken

Commit 9449c45 holds a whole release, made on top of 0.3.0 (5d29478), that CI refused for one browser test. It mixed fixes with standing
reserves, shadow mode, users, online key rotation, speed work and a format of its own. We went on from 0.3.0 and kept the commit in the
history, with none of its files. `git show 9449c45:journal/README.md` lists what its authors learned.

**Method.** Its fixes were listed from its changelog, its journal and parts of its diff. Where a fix had a test that needs none of its
features, that test was run on this release, and the fix was carried over if it failed. A row that says *read* had no such test.
We also replayed 14 of its stored plans, chosen by their causes. Ten pass here, and four are expected failures in
`tests/known/test_open_plans.py`. Its other plans were not replayed; the later ones name reserves, and do not load.

## Carried over

| bug of 0.3.0 | entry |
| --- | --- |
| After a restore, a checkpoint was lost if one copy had been cut short | [short-copy-hid-its-twin](bugs/short-copy-hid-its-twin.md) |
| During a roll call, a checkpoint with no copy counted as single | [lost-checkpoint-read-as-single](bugs/lost-checkpoint-read-as-single.md) |
| Parking missed its deadline behind repairs | [parking-waited-behind-repairs](bugs/parking-waited-behind-repairs.md) |
| A park outlasted its event while others were booked | [park-outlasted-its-event](bugs/park-outlasted-its-event.md) |
| A program that had failed waited ten minutes for its monitor | [failure-waits-for-a-monitor](bugs/failure-waits-for-a-monitor.md) |
| A job was placed on stray load that was quiet for a moment | [job-placed-on-quiet-stray-load](bugs/job-placed-on-quiet-stray-load.md) |
| One server lowered what its gang was taken to want | [one-server-lowers-its-gangs-want](bugs/one-server-lowers-its-gangs-want.md) |
| A site meter that lost a phase left the rest of the site counted too low | [failing-meter-drags-the-overhead-down](bugs/failing-meter-drags-the-overhead-down.md) |
| A gang with long steps held up the measuring of all stops | [long-steps-hold-up-all-probes](bugs/long-steps-hold-up-all-probes.md) |
| A controller failed as it replayed a change of inventory | [replay-crashes-on-a-leaver](bugs/replay-crashes-on-a-leaver.md) |

## Fixed here in another way

| bug of 0.3.0 | here |
| --- | --- |
| After a restore, the checkpoints of jobs that the backup lacks were deleted | [The job is queued again](bugs/restore-deleted-a-parked-jobs-checkpoint.md), so there is no `unclaimed` state |
| A failed resume read as running for ten minutes | [failed-resume-hidden-by-failover](bugs/failed-resume-hidden-by-failover.md) |
| Free servers were kept for ever for a moved job | [move-claims-servers-for-ever](bugs/move-claims-servers-for-ever.md) |
| A waiting job's reason named no commitment | [waiting-job-names-no-event](bugs/waiting-job-names-no-event.md) |
| A hall's booked drop that was put off left the schedule | [put-off-booking-leaves-the-schedule](bugs/put-off-booking-leaves-the-schedule.md). Its seeds are in the gate's test; its `BookedLoad` was not taken |
| A window's mean ended over its target, from a shortfall that had been lent and was gone | Its three tests pass here unchanged |
| The same, when a job ended unseen before a booked drop | Its test passes here unchanged |
| A store that had just started refused saves until its audit reached the job | Its test passes here unchanged, on 40 servers. A very large site was not tried |
| An offer counted too much on the stops of jobs that draw less than they declare | Its test with true meters passes. Its other test fails on the safe side: a stop that leaves 2,200 W counts as 2,660. Plan 2004984 passes |
| A booked drop read `kept` or `missed` wrongly when its load fell | [The fall is followed](bugs/booked-drop-stops-following-the-load.md) by other rules. Its tests need its own fields, and were not run |
| The ramp limit broke beside checkpoints, slices and quick caps | [Saves](bugs/saves-return-outside-the-ramp.md), [slices](bugs/slices-overfill-the-ramp.md) and [caps](bugs/quick-caps-break-the-ramp.md) have rules of their own. Its tests need its `ramp_room.py`, and gave no result here. Plans 2000358 and 2003978 pass |

## Not carried over

| its change | why not |
| --- | --- |
| A back-off for a job that pauses and resumes over and over | About 60 simulated small sites did not show the bug here, and the change is woven into its new planner |
| Fifteen corrections to the envelope's bounds, and a wider cover for failed caps on small sites | They were made to code that has since been [rebuilt on bounds](bounds-and-guesses.md), and there was no time to fit them to it. Of five plans, 2000366 and 3006339 pass, and **2002477, 2002107 and 2004635 are open**. The wider cover took 17% off the offer of twenty servers |
| Three rules against offers that are refused when taken | They need its governor. Plans 2003587, 2008752 and 1000385 pass here, and **2003417 is open** |
| The order of resumes for promised parking; forecasts for caps slower than rated | Their plans, 3004330 and 2006560, pass here. That may be chance, since the causes were not looked for |
| At most 100 routine shards in flight for each store | Speed. It took 12,000 jobs that each saved every 8 s |
| Pulses between controllers, and the leader's and relays' work at scale | Speed, and a new protocol. Leaders depose each other only past the stated size |
| Slicing shared nodes and parts of large gangs; switching empty servers off sooner; a longer probe of slowdown | They raise the offer or the throughput, and mend no wrong answer |
| Reserves, shadow mode, maintenance, users, history, online rotation, and the fixes to those | Features |

## What it left open

| fault | here |
| --- | --- |
| A site meter that loses a phase while the servers draw little is believed, and a miss reads `kept` (4008302) | Open: `tests/known/test_meter_loses_a_phase.py` |
| A site with one busy job that may not be paused offers 0 W | Open where the cover exceeds what the cap gives: `tests/known/test_lone_job_offer.py` |
| Caps that take twice their rated time miss a short deadline (3023159) | Nothing measures how fast caps are here either. *Read* |
| A cut-off server with a stuck cap slices its job beside a resume, and breaks the ramp (7200158) | Nothing here waits for a silent server either. *Read* |
| An offer was refused 20 ms after it was made, just after a failover (71002) | Never traced, and not looked for here |
| Nineteen runs of its last sweep, among them five missed deadlines and two false `kept` | Its seeds draw other runs here, so they are leads only. [The simulator's page](../docs/simulator.md) has this release's own |
| A cut that takes whole gangs spends the ramp, and the site over-delivers (950002) | No promise breaks |
| `blink` can be accepted and missed; reserves overshoot; `queued` and `metro` miss their aims | Features and speed that this release does not have |

## Its runs of the earlier testers' scripts

Its note says that all 109 runs of those scripts passed on an earlier commit. On its final code they were started twice on overloaded cores,
and stopped each time with 7 failing. The failures were refusals, missing answers and errors of set-up, in five scripts, which then passed 13
of 13 on the same seeds. The note does not name the five, and we do not have their logs. So they show nothing about 0.3.0 for or against, and
none of that code is here. On starved cores 0.3.0 did leave requests unanswered, which is [mended](bugs/late-rounds-shut-clients-out.md).

Three of the scripts had been changed to run two jobs, because a site with one busy job that may not be paused offered 0 W. That release
had widened the cover to one failed cap at every deadline, and its changelog names the 0 W as the price. So the change to the scripts hid a
cost of its own, which is not carried over. An independent model tester tried one such job on 0.3.0, on sites of 1 to 96 servers. Only one
CPU server's job was offered nothing, as on 0.2.0, and no offer was under 0.2.0's. That case is the open one in the table above.
