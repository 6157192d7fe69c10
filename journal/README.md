# Journal

One entry for each design decision: the problem, the options, what was measured, and the wrong guesses. An entry's figures, names and
paths are those of its time, and [the manual](../README.md#manual) has today's. **Superseded** marks what a later entry replaced.

## Bugs, and the rules that close them

[bugs/](bugs/) has one file for each: who found it, how it showed, its cause, its fix and its test.

- [whole-saves](whole-saves.md): what the leader compares before it logs a checkpoint, and how ranks add a meeting beside older ones.
- [ranks-with-no-state](ranks-with-no-state.md): telling a worker from a rank that has yet to save.
- [footprints](footprints.md): when each commitment holds the site down, and how far, worked out once for all who ask.
- [format-6](format-6.md): what pins format 5, and how format 4 is read now that no daemon runs in it.
- [format-7](format-7.md): why all daemons are upgraded together, and how bookings are checked before that.
- [cost-of-the-worst-fixes](cost-of-the-worst-fixes.md): the leader's time before and after, plans that passed by chance, and what testers made of the fixes.
- [calls](calls.md): every change is decided once, and late copies expire.
- [told-programs](told-programs.md): judging an unmodified program's answer to an order. **Superseded** by [owners-check](owners-check.md).
- [owners-check](owners-check.md): only the owner's check says that a program has saved or is done; one path for a working folder.
- [rehearsal-between-dumps](rehearsal-between-dumps.md): a program's own dump must not pass for a save, and the one loss that no program could avoid.
- [who-hears-the-signal](who-hears-the-signal.md): finding the process whose handler matters, and a second trial for a program that passed among its own dumps.
- [previous-checkpoint](previous-checkpoint.md): the second generation, and its room.
- [papers](papers.md): after a restore, the world outranks the log.
- [bounds-and-guesses](bounds-and-guesses.md): what may back a promise, and what is only a guess.
- [failing-safe](failing-safe.md): capping needs no disk, and no evidence is never good evidence.
- [power-in-memory](power-in-memory.md): a pause has one home, on tmpfs; agents that keep restarting; devices that are slow, or dropped.
- [own-identities](own-identities.md): a new authority at each rotation, a secret for each gang, and what the grid may read.
- [daemons-work](daemons-work.md): why a job may not start a container through a daemon, and how that is caught.
- [slurm-grants-and-loans](slurm-grants-and-loans.md): a grant is a bound, and how time was once lent at booking.
- [named-grants](named-grants.md): asking about a raise, or a start beside another job, by the servers concerned.
- [slurm-fails-safe](slurm-fails-safe.md): Slurm gives the grace, adapters stand by, and a prolog is the last gate.
- [openadr-mending](openadr-mending.md): each pass reads the log, and mends the difference.
- [openadr-answer-first](openadr-answer-first.md): terms that had optIn are held until the next answer is taken.
- [fixed-target](fixed-target.md): a drop's target is fixed at acceptance, and no longer follows the load.
- [full-speed](full-speed.md): such a job counts at its servers' peak; room for a late thaw.
- [back-to-back](back-to-back.md): parked jobs serve the windows that follow.
- [programmes-and-orders](programmes-and-orders.md): selling a megawatt once, and what is promised of an order that cannot be refused.
- [schedules](schedules.md): many events in one entry, judged a few at a time.
- [footprints](footprints.md): when and how far each commitment holds the site down, and why no pair has a margin of its own.
- [short-reserves](short-reserves.md): what a reserve owes when jobs end, and why at first none was quicker than 0.5 s.
- [jobs-that-end](jobs-that-end.md): how much of a booked drop's offer to keep back for jobs that end first. **Superseded** by fixed-target.
- [load-of-a-held-scope](load-of-a-held-scope.md): following a drop's load while no reading is free. Since fixed-target, only until its acceptance.
- [cost-at-full-size](cost-at-full-size.md): what the fixes cost at 12,000 servers.
- [older-releases](older-releases.md): running only beside the last release, and opening older logs through migrations.
- [last-checks](last-checks.md): the drills, records, sweeps and scripts that were run after the last fixes.
- [testers-scripts-rerun](testers-scripts-rerun.md): what became of the scripts that first showed the bugs.
- [caveats](caveats.md): each caveat of 0.3.0's manual, and whether it is gone, a known issue or a limit.
- [release-not-taken](release-not-taken.md): the release with reserves, and which of its fixes were carried over.
- [kept-nodes](kept-nodes.md): under a promise, a node keeps its unit and pattern.
- [outlived-settings](outlived-settings.md): settings that a job outlives.
- [planned-limits](planned-limits.md): scheduled DSX targets in the log.
- [slurmctld-lends](slurmctld-lends.md): with every adapter dead, slurmctld has the time lent.
- [thirteen-months](thirteen-months.md): what the ledger forgets, and when.
- [excuses](excuses.md): a miss needs a cause, and features must meet.
- [book-of-falls](book-of-falls.md): one book of falls.
- [worst-gap](worst-gap.md): keeping the ramp limit through the worst gap. **Superseded** by [one-lever](one-lever.md).
- [job-fixes-that-failed](job-fixes-that-failed.md): four fixes for jobs that were tried, and did more harm than their bugs.

## The whole

- [fleet](fleet.md): one promise across many sites: holds that never change, cover, and the five rules.
- [fleet-offers](fleet-offers.md): why a fleet's offer counts only present members, fresh quotes and logged holds.
- [fleet-evidence](fleet-evidence.md): eras of a calendar, and the load at a start, for a site that its fleet could not see.
- [shadow-mode](shadow-mode.md): a server with no cap under its peak, and why switching on takes two entries.
- [maintenance](maintenance.md): agents renew their own leases, and nothing is promised until all have heard the end.
- [starting-point](starting-point.md): the measurements, made before any code, that gave the system its shape.
- [layout](layout.md): packages and their import rules, the test rig apart, and the leader without a shared object.
- [formats](formats.md): one format number, raised through the log, for rolling upgrades.
- [ledger-format-2](ledger-format-2.md): why an old entry keeps its old effect.
- [live-inventory](live-inventory.md): servers and relays in the log, changed while the site runs.
- [names](names.md): two ways to write an accent are one name, and nothing stored is renamed.
- [site-file](site-file.md): line numbers, units and spreadsheets. That a row decides a server's relays is **superseded** by [live-inventory](live-inventory.md).
- [format-3](format-3.md): how one codec holds everything new back from 0.2.0, and how `never` survived a new default.
- [format-5](format-5.md): how a change to a released format, or to what its entries do, is caught.
- [one-line](one-line.md): merging the fixes and the features, and what the merge broke.
- [leader-failures](leader-failures.md): the log outlives the leader's bugs; long steps; site changes.
- [pure-look](pure-look.md): reads that change nothing, a frozen view, and what a look costs.
- [leader-steps](leader-steps.md): effects as values, and a plan that may be made elsewhere or come back late.
- [leader-memory](leader-memory.md): what a new leader knows, and three things that it used to forget.

## Promising and shedding

- [one-lever](one-lever.md): why slices went; who chooses between cap and throttle; the dip; rises along slopes.
- [lever-mends](lever-mends.md): withdrawn raises, shallow throttles, and where the margins of `firm` and `calm` go.
- [reserve-ladder](reserve-ladder.md): where the rungs are kept, pauses before caps, and why `blink` overshoots.
- [standing-limits](standing-limits.md): a claim and not a run of events; a verdict with no end; where the unused share goes.
- [reserve-timing](reserve-timing.md): measuring how long a trigger takes, and leaving a slow reserve to the leader.
- [reserve-firings](reserve-firings.md): a firing is an event; latches; a reserve's claim; what random runs found.
- [frequency](frequency.md): who reads the frequency, and how a crossing is told from noise.
- [one-schedule](one-schedule.md): one schedule both admits events and acts on them.
- [parking-after-slices](parking-after-slices.md): a sliced job must be released before it is parked, and may have to wait its turn. **Superseded** by [one-lever](one-lever.md).
- [admission](admission.md): the floor, and the worst 5%. Its parking order and its rule for overlapping events are **superseded** by [one-schedule](one-schedule.md).
- [planner](planner.md): one price for a watt, and a plan that does not flap.
- [units](units.md): a job in many parts is one unit, and why it is not one record.
- [smoothing](smoothing.md): scouts that find a large job's trough, one server that stalled 2,400, and starting 150,000.
- [deep-caps](deep-caps.md): two exponents and a knee, against measured GPUs.
- [prices-over-a-tree](prices-over-a-tree.md): a price for each scope when units span scopes, and keeping prices between rounds.
- [hard-bound](hard-bound.md): feedback, against a hard bound on the sum of caps.
- [early-cancel](early-cancel.md): a window's mean is kept from its first second.
- [readback](readback.md): holding a target when many caps fail.
- [paced-placement](paced-placement.md): new jobs wait in the queue, where they lower no offer.
- [ramp-budget](ramp-budget.md): a forecast in place of a token bucket.
- [every-rise-asks](every-rise-asks.md): large gangs, dropped moves, boots, far relays, and the rise that is let through alone.
- [what-may-follow](what-may-follow.md): five wrong answers of the ramp and of eased limits, and which of them were limits.
- [ramp-book](ramp-book.md): every rise as a claim in one book, and how the pace came back.
- [many-saves](many-saves.md): what saves may cancel out, when a program's word counts, and 9.6 to 55 checkpoints a second.
- [start-allowance](start-allowance.md): permits in place of a gate for each start, and where the rest of a start's cost lies.
- [missed-claims](missed-claims.md): five rises that the book could have foreseen, and what room for each costs.
- [silent-slices](silent-slices.md): why `rated` gave too much, and evening slices half way between two truths. **Superseded** by [one-lever](one-lever.md).
- [minute-ramp](minute-ramp.md): limiting falls too: graces that end in turn, glides, and a window that goes by level.
- [shared-pace](shared-pace.md): gentle events in different halls take turns, and one that finds none is refused.
- [roll-call-first](roll-call-first.md): shedding nothing for a request that lost servers will get refused, and the case that no program can avoid.
- [ceilings](ceilings.md): what a new leader may assume of silent servers under a minute's limit.
- [returns](returns.md): where the ramp's room went in a return, holding swings at their troughs, and why caps got no slope.
- [ramp-pace](ramp-pace.md): timing quick caps, early rounds, and why taking turns was slower.
- [calendar](calendar.md): windows that one stepped clock cannot move.
- [slice-phases](slice-phases.md): phases for several groups at once, and repairing a subset's ripple. **Superseded** by [one-lever](one-lever.md).
- [shifting-slices](shifting-slices.md): filling gaps by moving one-server jobs, and pacing the stops of sliced ones. **Superseded** by [one-lever](one-lever.md).
- [spare-gangs](spare-gangs.md): filling gaps with gangs that were held back, so that no floor rests on one-server jobs. **Superseded** by [one-lever](one-lever.md).
- [slice-offers](slice-offers.md): what the ripple costs an offer, and why `queued` gives 12 MW. **Superseded** by [one-lever](one-lever.md).
- [only-measured-counts](only-measured-counts.md): measuring every job's stop and each type's caps, and keeping the warm-up short. **Superseded** by [one-lever](one-lever.md).
- [one-load](one-load.md): one table for what a held scope would draw, its place in the log, and the oracle that checks it.
- [long-limits](long-limits.md): turns that let learning, measuring and checkpoints go on under a limit that never ends.
- [seconds-of-an-event](seconds-of-an-event.md): each second's bounds, sums over sites, sliced servers in an outage, and how often to sample.
- [measured-baselines](measured-baselines.md): why seconds that nobody recorded are a range, and what refusing them costs.
- [low-end](low-end.md): a drop with a hall cut off, or just after a blip, counts from the low end of its baseline.
- [stated-budget](stated-budget.md): a fault budget of any one hall, what it costs, and a hall that loses power.
- [sags](sags.md): learning nothing from a fall of under a second.
- [unknown-verdicts](unknown-verdicts.md): why kept windows still read `unknown`, and what was not done about it.
- [baseline-range](baseline-range.md): what a baseline says while servers are unread, and the last breaches of the envelope.
- [measured-stops](measured-stops.md): finding out what a stop gives, and how many jobs to try. **Superseded** by [one-lever](one-lever.md).
- [one-gate](one-gate.md): one test for every change; booked drops; powering off.
- [one-envelope](one-envelope.md): one pair of bounds on each server, checked at every step.
- [one-bound](one-bound.md): one function for floors, shedding, confirming and verdicts, run in shadow beside the old sums.
- [late-confirmations](late-confirmations.md): why a one-second offer was refused on busy cores, and dating an order by its agent.
- [running-sum](running-sum.md): confirming an event from the answers alone, with no look at the whole site.
- [refused-offers](refused-offers.md): five runs that refused their own offer.
- [team-previews](team-previews.md): what an event will cost each team, and why the team at the margin was misjudged.
- [fairness](fairness.md): making equal jobs take turns, and bounding what a user may ask for.
- [electrical-tree](electrical-tree.md): feeds, rows and racks that overlap, ratings, and what each costs a round.

## Leases and relays

- [lease-length](lease-length.md): a sweep of the lease and the election timeout.
- [grants](grants.md): whole tables to relays, and who pushes an order.
- [plan-in-relays](plan-in-relays.md): planning when the event arrives, against a plan held ready.
- [links](links.md): connections that come back as soon as a partition heals.
- [sliced-readings](sliced-readings.md): checking a cap, and dating a reading, on a server that is mostly stopped. **Superseded** by [one-lever](one-lever.md).
- [release](release.md): letting a server go, with no cluster.

## The log

- [replication](replication.md): one replica for a site and a fleet, and events apart from jobs.
- [pulses](pulses.md): telling a busy leader from a dead one, and the two bounds on a failover.
- [restart-rule](restart-rule.md): a restart that trusts no disk.
- [log-speed](log-speed.md): split votes, and the cost of a commit. [slow-disk-elections](slow-disk-elections.md) adds to its rule for slow disks.
- [failover](failover.md): standing at once when the leader's connection closes.
- [slow-disk-elections](slow-disk-elections.md): letting one election finish before the next.
- [override](override.md): starting again from a log that may be behind.
- [new-history](new-history.md): a restore names a new history, calls the roll, and salvages checkpoints. It **supersedes** the numbering in [override](override.md).

## Jobs and checkpoints

- [small-checkpoints](small-checkpoints.md): why many small checkpoints overwhelmed the stores.
- [job-keeper](job-keeper.md): a parent process, so that a job outlives its agent.
- [gang-waiting](gang-waiting.md): paused ranks wait outside the program's collectives.
- [shard-digest](shard-digest.md): why BLAKE3.
- [archive-format](archive-format.md): why checkpoints are not packed by a library.
- [store-deletes](store-deletes.md): the leader never tells a store to delete.
- [store-repairs](store-repairs.md): every store shares a repair.
- [cpu-throttle](cpu-throttle.md): quotas and quick slices; how a job's cores are counted; why ten writes a second doubled a quota.
- [slicers](slicers.md): two processes that each make every edge; the freezer against a CPU quota; clocks that step.
- [slices-on-a-gpu](slices-on-a-gpu.md): five real programs on an H200; a limit that is no ceiling.
- [job-failures](job-failures.md): whose fault a failure is.
- [rank-marks](rank-marks.md): finding a rank without trusting the disk.
- [exact-checkpoints](exact-checkpoints.md): wrappers, times, links, holds and shared memory.
- [abandoned-attempts](abandoned-attempts.md): freeing what a failed checkpoint wrote. It **supersedes** that price in [store-deletes](store-deletes.md).
- [time-limits](time-limits.md): a limit counts only known time.

## Baselines and proof

- [settlement](settlement.md): a month against the grid's baseline and meter, and what a meter file is never guessed to mean.
- [buyers-walk](buyers-walk.md): from an inventory to a statement by the manual alone, and a meter that is quicker than rated.
- [what-to-sell](what-to-sell.md): a plan asks the leader's own admission about past moments, and what it must keep back.
- [rack-events](rack-events.md): metering a rack that has no record, and why its fault budget is the site's.
- [hourly-history](hourly-history.md): a row an hour in the ledger.
- [baseline-across-outages](baseline-across-outages.md): the relays' sums fill the seconds that no leader saw.
- [verdicts](verdicts.md): `kept` and `missed` come from bounds, not from one estimate.
- [event-report](event-report.md): one arithmetic for reports, and its accuracy.
- [site-meter-trust](site-meter-trust.md): when the site meter is believed.
- [web-page](web-page.md): the page polls its own controller; what it said that was untrue.
- [proof-of-terms](proof-of-terms.md): what to call an event that was cut back; never overwriting a fuller report.

## Clients and security

- [as-in-a-shell](as-in-a-shell.md): what a job gets that a login gets; work started by ssh; no shared account unasked.
- [users](users.md): jobs belong to accounts; the memory limit.
- [online-rotation](online-rotation.md): the cluster carries sealed keys.
- [request-lanes](request-lanes.md): each kind of request has a bounded share of the leader's time.
- [api-limits](api-limits.md): spacing requests on the way in, and fuzzing. Its defence against floods is **superseded** by [request-lanes](request-lanes.md).
- [client-failover](client-failover.md): a client that does not wait for a frozen leader.
- [keys](keys.md): one root, and a key for every pair. That nothing is encrypted is **superseded** by [encryption](encryption.md).
- [encryption](encryption.md): TLS 1.3 under the pair keys, and AES-GCM-SIV for datagrams.
- [access](access.md): API tokens in the log, and enrolment.
- [upkeep-alerts](upkeep-alerts.md): a dead site among several, certificates, ignored site files, and what a read token sees.

## Devices, the grid and Slurm

- [cap-split](cap-split.md): dividing a server's cap among its chips.
- [device-threads](device-threads.md): waiting on hardware without holding up a lease.
- [gpu-throttle](gpu-throttle.md): from a share of the draw to a locked clock, and what no GPU has shown yet.
- [real-gpu](real-gpu.md): each assumption about GPUs beside the little that has been measured; a second trial got no machine.
- [bmc-accounts](bmc-accounts.md): stale passwords, accounts that may only read, and BMCs with two systems.
- [unsafe-defaults](unsafe-defaults.md): GPUs that a type does not state, a first guard's cap, and safe caps near idle.
- [redfish-differences](redfish-differences.md): BMCs that differ, and why `doctor` writes.
- [openadr](openadr.md): an adapter with no state. Replacing a modified event is mostly **superseded** by [openadr-modifications](openadr-modifications.md).
- [openadr-modifications](openadr-modifications.md): a grid's modification amends our events.
- [slurm-hold](slurm-hold.md): starts are held by reservations.
- [slurm-limits](slurm-limits.md): time is lent against every limit that ends a job.
- [slurm-processes](slurm-processes.md): finding a job's processes as Slurm does.
- [device-faults](device-faults.md): one boundary for drivers' faults, hung chips, and relays' names.
- [shared-servers](shared-servers.md): a job for each shared server, amended as its tenants change.
- [kubernetes](kubernetes.md): what slices break in a pod, who decides which pods are stopped, and the gate.
- [slow-failures](slow-failures.md): a job that always fails, a `save` that strands its peers, and an agent whose disk is dead.
- [pods-sliced-for-life](pods-sliced-for-life.md): why nothing that happens to a pod ends its slices, and how it is lent the time to start.
- [two-schedulers](two-schedulers.md): Slurm and Kubernetes on one site, and the first quotas under their real daemons.
- [newer-slurm](newer-slurm.md): step managers, and what else running on 26.11 showed; KillWait; a reservation's end.
- [slurm-releases](slurm-releases.md): what had changed by 26.05; preemption; large queues.
- [dsx-flex](dsx-flex.md): where a schedule of targets lives, and five ways to number its limits.
- [dsx-replays](dsx-replays.md): what a message with a reused signature may do by default.
- [untidy-histories](untidy-histories.md): runaway jobs in a plan, and factors on a meter's unit.
- [dnp3](dnp3.md): the choice of library; success only after the commit; setpoints that come late.
- [openadr-servers](openadr-servers.md): when silence cancels an event; registration on other servers.

## Testing

- [changed-tests](changed-tests.md): a second reading of the tests and checks that changed as the leader was rebuilt.
- [ci](ci.md): every lane from one pool of cores, and what `make test` leaves to CI. That choice is **superseded** by [quick-checks](quick-checks.md).
- [offer-limits](offer-limits.md): an offer's table of what limits it, the cause of an offer of 0, and a lane that one slow preview closed.
- [quick-checks](quick-checks.md): a budget for `make test`, forks of warmed-up sites, where the simulator's time goes, and the benchmarks that were deleted.
- [plant](plant.md): one simulated site for drills and the simulator.
- [campus-plant](campus-plant.md): the throttle, and feeds and batteries whose halls are on several machines.
- [one-driver](one-driver.md): one driver for three back ends, and no fault code in the daemons.
- [drill-harness](drill-harness.md): a whole cluster on one machine.
- [drill-checker](drill-checker.md): what a checker can know from a record.
- [separate-machines](separate-machines.md): drills across machines. Its open case of repeated elections is **superseded** by [slow-disk-elections](slow-disk-elections.md).
- [simulator](simulator.md): planted bugs, to show that the simulator can catch things.
- [simulator-bugs](simulator-bugs.md): what its first draw found. That draw is **superseded** by [wider-draw](wider-draw.md).
- [wider-draw](wider-draw.md): a draw that finds events accepted and then missed.
- [long-steps](long-steps.md): what really cost a very large site its leader, and why planning stays in its process.
- [rounds-in-pieces](rounds-in-pieces.md): five reasons why requests waited at 150,000 servers, and a round that can be interrupted.
- [long-run-faults](long-run-faults.md): what short runs do not show. Two of its open cases are **superseded** by [one-schedule](one-schedule.md) and [slow-disk-elections](slow-disk-elections.md).
- [independent-check](independent-check.md): checkers that share nothing with the project's own.
- [tighter-checks](tighter-checks.md): what the simulator's checks excused, and what they found once they did not.
- [hidden-hardware](hidden-hardware.md): what the simulator found once it drew queues, and hardware that is worse than rated.
- [old-and-new-leader](old-and-new-leader.md): the rebuilt leader against the old one on fresh seeds, and what still fails.
- [fleet-rig](fleet-rig.md): drills and simulations of many sites, a job across machines, and the plant at 150,000 servers.

## Speed

- [earlier-figures](earlier-figures.md): the drills and benchmarks of releases 0.1.0 to 0.3.0, with their misses.
- [relay-and-pack-cost](relay-and-pack-cost.md): what each change to relays and packs gave, and why the relay's loop is not in C.
- [native-datagrams](native-datagrams.md): the I/O and the cipher in an optional module, and digests that the leader paces.
- [relay-roofline](relay-roofline.md): where a relay's 31 µs a server go, and why only larger relays would reach 20.
- [fan-out](fan-out.md): from an order to its confirmation, and an overload that fed itself.
- [where-the-time-goes](where-the-time-goes.md): each stage of an event at 150,000 and 12,000 servers, beside its limit, before and after the change to one lever, and against 0.6.0 and the first version.
- [timeline](timeline.md): timing each event without delaying it, and naming what it waited for.
- [baseline](baseline.md): the first commit that passed, timed against a later one.
- [campus-speed](campus-speed.md): 120,000 servers on one machine.
- [renewal-cost](renewal-cost.md): what a renewal costs an agent and a relay, and what each saving gave.
- [daemon-cost](daemon-cost.md): what relays, agents and guards cost. Its two waits are **superseded** by [campus-speed](campus-speed.md).
- [answer-cost](answer-cost.md): what slices added to the time to answer an event.
- [etcd-comparison](etcd-comparison.md): orders and failover, against etcd.
- [simpler-policies](simpler-policies.md): work lost, against three simpler policies and a bound.
- [quick-answer](quick-answer.md): where the time from a request to its acceptance went, and what took it out.
- [gigawatt](gigawatt.md): 150,000 servers on real processes, across machines.
- [cells](cells.md): a root and cells in the simulator, with what works, what does not, and the next steps.
- [nation](nation.md): fifty sites on real processes, and what a slow site needs of its fleet.

## Designs that were not taken

These were built on the leader of `9449c45`, which [the merge](one-line.md) left out. Their code is in that commit.

- [envelope-breaches](envelope-breaches.md): the envelope's last breaches, the cover for failed caps, and the check's excuses.
- [lent-shortfalls](lent-shortfalls.md): five means over their targets, and their two causes.
- [shared-nodes](shared-nodes.md): slicing shared Slurm nodes in units, and part of a large gang.
- [leader-at-scale](leader-at-scale.md): the leader's steps up to 500,000 servers, and the next limits.
- [command-start](command-start.md): how soon a command starts.
- [least-speed](least-speed.md): a floor on a job's speed that holds with no leader, and what it costs an offer.
- [paths](paths.md): what a server does by its own clock, and what a ride-through costs.
