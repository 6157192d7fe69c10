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

## When a ramp back has ended

A baseline leaves out seconds in which the site was still ramping back. The obvious mark is recovery, 99% of work. But the planner takes the cheapest watts first, so the last 1% of work stands for a large part of the drop. And with 5% of servers cut off, work may never reach 99%. So the ramp has ended when work is at least half of the way back and rises no further for 3 s. This was reasoned, not measured, and a ramp that stalls for 3 s past half way would be called over too soon.

## The audit of copies

A store deletes a checkpoint once the next is in the log. The job hears of that a moment later, or much later if its server is cut off. Auditing only the newest checkpoint that the job has heard of would then report a loss where there is none. So when that one has fewer than two copies, a whole newer checkpoint of the same job stands in for it.

## Tests

`tests/drill/test_checks.py` plants each break in a record that otherwise passes, and requires that exactly the expected rule fires.
