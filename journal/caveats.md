# What became of the caveats

The manual of 0.3.0 promised less than the project's aims in 36 places. A caveat is no fix, so each was sorted: it is **gone** with its bug, it is a
[**known** issue](../README.md#known-issues) with a test in `tests/known`, or it is a **limit**. A limit cannot be mended from what the system can know, or needs a
feature, and its row says why. The sorting was by reading, and by the tests that it names. No long sweep and no drill at 12,000 servers was run for it.

## Events

| | the caveat | now |
| --- | --- | --- |
| 1 | 21 of 10,000 random runs broke a promise, and 46 more left the envelope | **Gone** for the causes that were traced ([bounds-and-guesses](bounds-and-guesses.md)). **Known:** the open plans, and two that are slow to settle. The sweep has not been repeated, so today's rate is unknown |
| 2 | those runs passed the ramp limit by up to 32% | Mostly **gone**: [slices](bugs/slices-overfill-the-ramp.md), [caps](bugs/quick-caps-break-the-ramp.md), [probes](bugs/measurements-overlap-in-the-ramp.md), [lone rises](bugs/a-lone-rise-lands-on-the-ripple.md). **Known:** see 27 |
| 3 | past the fault budget an event can be missed | **Limit.** With every server cut off, only the safe caps are sure. A site that offered only those would give 3.8 MW in 1 s, not 18 |
| 4 | hardware that is worse than rated is made up for late; cover is statistical | [**Gone**](bugs/small-sites-cover-less-than-one-cap.md) for small sites. **Known:** slow caps in a first event. **Limit:** a lone server's stuck cap leaves nothing to cover it with, and a job's first draw past what it declared cannot be known beforehand |
| 5 | a booked drop is missed if its load ends; one that is put off can be at risk | The second is [**gone**](bugs/put-off-booking-leaves-the-schedule.md). The first is [halved](jobs-that-end.md), and **known** |
| 6 | a booked drop can be short and read `kept` | [**Gone**](bugs/drop-credited-with-unmetered-watts.md) for servers that cap themselves. [Gone](load-of-a-held-scope.md) too for a job that ends on a silent server, and once jobs are moved for it. **Limit:** a job that an earlier event holds back counts as it last drew |
| 7 | short excesses go unseen; kept windows read `unknown` or `missed` | [**Gone**](bugs/gap-at-the-end-makes-verdict-unknown.md) for a gap at a window's end; the rates were not measured again. **Limit:** nothing shorter than a meter's period can be seen, and a silent server's job [may have ended](verdicts.md) |
| 8 | near the floor the mean holds only over 2.2 s; some draw is unbounded; parking can be cut off again and again | **Limit:** a slice draws more than its mean, and load that nobody declared is seen only in a reading. **Known:** the moving partition |
| 9 | a sample of stops can miss a program; an unmeasured frozen kind counts as rated | [**Gone**](bugs/freezes-overstated.md) for frozen kinds and [large jobs](bugs/large-new-job-counted-like-its-sample.md). **Known** for small ones, [until they are sampled](bugs/later-small-jobs-are-not-sampled.md) |
| 10 | an offer can be refused when it is taken | [**Gone**](bugs/offer-lived-one-second.md) for a job that starts within its 2 s. **Known** in one plan, and on busy cores. **Limit:** a leader that freezes just before a 1 s request leaves no time. The refusal is true, and only a standing reserve, a feature, would avoid it |
| 11 | a baseline can be off | **Known** with a silent server. **Limit:** meters are rated at 1%, and seconds with no relay up have no readings |
| 12 | without `start`, a failover does not count against the deadline; wrong calendars | [**Gone**](bugs/calendar-leap-and-failover-end-a-window.md) for a step inside a window. **Limit:** a controller cannot know when a request was first sent, or the time if most calendars are wrong |
| 13 | an OpenADR event that is seen late gets a new deadline; an optOut has no amount | **Limit:** a deadline that has passed cannot be met, and the protocol's answer has no field for an amount. A week is the longest hold |
| 14 | a site meter that under-reads is believed; Modbus has no authentication | [**Gone**](bugs/site-meter-loses-a-phase.md) for a sudden fall. **Limit:** one that always did [looks like less cooling](site-meter-trust.md), and the protocol is the meter's |
| 15 | short windows' energy can be 8% off with faults; only 100 events keep samples | **Limit:** nobody sees when a silent server's lease ends, and `estimated_share` says how much is so. The log must be bounded |

## Jobs and the log

| | the caveat | now |
| --- | --- | --- |
| 16 | a crash goes back to the last checkpoint; two lost disks lose it | **Limit.** That is the promise itself: two copies, and no step back past the last acknowledged one |
| 17 | one copy for a while after a store is lost; both copies can be in one place | **Gone** for [one machine](bugs/both-copies-on-one-machine.md) and [one hall](bugs/both-copies-in-one-hall.md) where there is another. **Limit:** a copy takes time, and promised parking goes first |
| 18 | an agent on an empty or old folder loses the working folder | **Gone** for [a finished job](bugs/lost-folder-runs-finished-job-again.md) and [another path](bugs/new-state-folder-runs-twice.md). **Limit:** files that are lost are lost, as in 16 |
| 19 | only saved files survive a move; a told program can be misread or killed | Mostly **gone** ([told-programs](told-programs.md)). **Known:** ambiguous exits. **Limit:** to keep what a program does not save needs process snapshots, a feature |
| 20 | freezes break timeouts; stalls pass 2 s; jobs are paused to measure them | [**Gone**](bugs/stall-outlasts-both-slicers.md) when both slicers die. **Known:** 26 ms. **Limit:** a freeze is the job's own choice, and a stop cannot be measured without one |
| 21 | a failed job's checkpoint goes after 30 days; a paused job takes none | **Limit.** The stores must be bounded, and a paused job does no work to save |
| 22 | a restore loses what came after the backup | **Gone** for jobs with checkpoints ([papers](papers.md)). **Limit** for events, tokens and jobs that never saved: only the lost log had them |
| 23 | two old disks lose an entry; old controllers go on after an override | **Known**, and [no rule closes it](restart-rule.md#two-bad-disks-why-no-rule-closes-it). **Limit:** a quorum that cannot hear the override cannot know of it |
| 24 | declaring a live server dead, or a wrong switch address, runs a job twice | **Gone** for [a late copy](bugs/late-declare-dead-runs-a-job-twice.md) and [one false `Off`](bugs/false-off-kills-a-job.md). **Limit:** a silent server cannot contradict the operator |
| 25 | a job must fence its own writes to shared storage | **Limit.** They do not pass through wattlease |
| 26 | readings in status are a second old; old ids are forgotten | **Limit.** Meters report once a second, and the log must be bounded. Accepted events are never stale or forgotten |

## Servers, the ramp and the rest

| | the caveat | now |
| --- | --- | --- |
| 27 | the ramp limit covers only ordered rises | [**Gone**](bugs/a-saves-return-shares-a-second.md) for a return from a save. **Known:** slices that end or are cut off, large gangs, and jobs that come back from a dropped move. **Limit:** a program's own rise under its lowest cap, and a server's boot when its power returns, take no order |
| 28 | with the Slurm adapter down, jobs time out and the backlog starts at once; some starts are not held | **Gone** [with a leader](bugs/slurm-adapter-dies-at-acceptance.md) and [without](bugs/slurm-nobody-lends-without-a-leader.md), and for suspensions. **Known:** a job with little time left, and the backlog. **Limit:** Slurm lets some starts pass any reservation, and a prolog with no timeout can take any time |
| 29 | a lease outlives its leader by 4.5 s | **Limit.** That is what a lease is; [a shorter one](lease-length.md) lapses in a failover |
| 30 | a server may not reach its safe cap | [**Gone**](bugs/old-reading-proves-a-cap.md) for a BMC that hangs as the lease ends. **Known:** no cap and no pause, an agent that keeps restarting, and a Slurm job's lost folder. **Limit:** with the agent and the guard both dead, nothing is left to act |
| 31 | `wattlease release` lifts the cap with no lease | **Limit.** It is root's [way out](release.md) when no cluster is left, and root can lift a cap without it |
| 32 | watts are simulated, and no device code has met hardware | **Limit** of what could be tested. It stands first among the README's limits |
| 33 | leases lapse with every API limit used; speed targets are missed | **Gone** for [late rounds](bugs/late-rounds-shut-clients-out.md). **Known:** a flood on starved cores deposes the leader, and only `bench/limits.py` shows the lapses. The rest is speed |
| 34 | one job on a server, one hall for a job, no checkpoints of Slurm's jobs | **Limit.** Each is a feature |
| 35 | disks are not encrypted; jobs share an account; a trial agent's jobs can read its keys | **Known:** the account and the keys. **Limit:** the rest are features |
| 36 | what a stolen key can do; a job's `cause` leaks its output | The leak was none: a `read` token does not see `cause`. **Known:** an old certificate. **Limit:** a node's key can do what that node must |

## Promises that had been made weaker

`git diff 5d29478 -- docs README.md` was read for exceptions that a fix had added. Each of these promises is back as it was, and its exception is a known issue.

| promise | the exception |
| --- | --- |
| an event does not cap a `full_speed` job | unless nothing else can save the target |
| the ramp limit | for a gang whose ranks wait for each other, and just after sliced jobs end |

One promise stood in two forms: an offer held for 1 s on one page, and for 2 s on another. The stronger was kept. A test then showed that a job's start broke it after 1 s, and [that was mended](bugs/offer-lived-one-second.md).

Some answers are more cautious than they were, which is a cost and no weaker promise. The changelog, as `427082b1` has it, lists those.

## Open bugs that were looked at, and left

| bug | why |
| --- | --- |
| the 26 ms | A margin in the pattern would lengthen the thinnest slice by a fifth. The leader and agents of two releases would then disagree on what it draws |
| the keys of an agent that is not root | It cannot change a job's user. A mount namespace could hide the folder, but the job could still rewrite the agent's own files |
| a site file's owner after an enrolment | To keep it would let a relay's user edit the `shutdown` command of a root agent |
| a cancelled Slurm job that runs free in an event | [To hold it](bugs/slurm-cancelled-job-runs-free.md) cost a requeued job its save, so that fix was undone |
| a routine save just before a booked drop | A fix passed its test, but changes most simulated runs, and there was no time to judge them again |
| an old certificate | [Each way](bugs/old-certificate-outlives-rotation.md) needs something new on every client |
