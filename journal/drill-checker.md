# What the checker can know from a record

The checker reads only the plant's meter and what clients, the plant and the fault injector wrote. Three of its rules had no direct evidence in that record.

## The lease promise

Nothing outside an agent sees a lease, and the plant must not know of them. The fault injector does know which servers cannot have one: their agent, both their relays, or a majority of the controllers are down. The plant knows what each draws. `LeaseWatch` joins the two, and writes `lease_audit` lines.

The difficulty is that caps fail. At the rated 3%, two commands in a row are ignored on 0.09% of servers, which is 11 of 12,000 when every controller dies. A flat deadline would fail a correct cluster.

| option | why not |
| --- | --- |
| check the cap that was asked for | passes an agent that never reads its meter |
| allow a binomial share of servers to be late | on the 4 cut servers of `small`, a one-in-a-million bound excuses 2 |
| count each server's ignored commands | chosen: exact, and the same at any size |

The stated time covers one ignored command, and each further one adds a check of the meter. A server with no ignored command gets no allowance at all. This finds a server that stays high with no lease. It cannot find a short overdraw under a lease that is stale but unexpired.

## Which seconds were free

A baseline leaves out the seconds in which an earlier event held the scope down or it was ramping back. No line of the record marks either edge.

The first rule took both from the share of work: held from the event's start, or from when work fell under 99%, until work was half of the way back and flat for 3 s. It failed 4 of the first 19 random drills, and in each the rule was wrong or the record could not say:

| seed | stated | rule said | cause |
| --- | --- | --- | --- |
| 9 | 0.343 MW | 0.237 MW | a booked event paused jobs before the first sample after its request, so the rule saw no fall |
| 18 | 0.257 MW | 0.236 MW | caps took a sixth of the power for under 1% of the work; later, cut-off servers kept work at 98% |
| 4 | 0.259 MW | 0.282 MW | a slow event began to shed some 14 s after its start, and servers had crashed in between |
| 16 | 0.0706 MW | 0.0680 MW | the same late shedding, and a request 3 s after the ramp |

Work is a poor sign of power, because the planner takes the cheapest watts first. So each edge is now a range, read mainly from the scope's power, and the stated baseline must be within the tolerance of some placing of the edges. On a steady site the range adds next to nothing; with no earlier event it adds nothing. Tests show that a baseline which counts held or ramping seconds is still caught, and so is one that goes on using seconds from before the event.

## The audit of copies

A store deletes a checkpoint once the next is in the log. The job hears of that a moment later, or much later if its server is cut off. Auditing only the newest checkpoint that the job has heard of would then report a loss where there is none. The first answer let any whole newer checkpoint on the stores stand in for it. That also passed a cluster that deleted the old one too early, since an upload that was never committed cannot be restored.

| evidence that the newer one was acknowledged | why not |
| --- | --- |
| a store deleted the older one | that is the bug to be caught |
| the stores' fences | a store saves a fence only when its token changes |
| the job's view in the API | a drill may end with its controllers dead |
| its manifest is in the logs on a majority of the controllers' disks | chosen: that is what committed means |

## A booked drop's load at its start

The checker must tell a load that fell by itself from the event's own early shedding. The edges used for baselines cannot: they take the last fall past half the event's depth for the beginning of shedding, which is exactly the record to be caught, where jobs finished and the meter then never moved. Work can tell them apart, as a finished job leaves `work_full` and a capped, paused or parked one does not. Moves and servers that are switched off cost no lasting work, so each also ends the time that is surely free. Over all later times until the start, the highest baseline counts, so doubt never fails a drill.

In 180 simulated runs with 169 booked drops it saw six falls. Five came from jobs that finished. The sixth was wrong: the site's load belonged to no job, so holding it down cost no work. Scenarios with such load are now left out of this rule.

## Tests

`tests/drill/test_checks.py` plants each break in a record that otherwise passes, and requires that exactly the expected rule fires.
