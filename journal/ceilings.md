# Ceilings on what silent servers may hold

**Problem.** Under `ramp_mw_per_min`, a new leader counted a silent server at its peak, with the longest grace. It shed the others for power that was not there, while the silent ones' leases ended too. With half of 20 simulated servers silent and a failover in a glide, power fell at 139% of the limit.

## Options

| option | result |
| --- | --- |
| Wait for the silent servers' leases | It kept the limit, and [missed the target by 6%](minute-ramp.md) |
| Count them at their worst | 139% of the limit, and power at 83% of the target |
| **Log ceilings on graces and grants before giving more** | 73% of the limit, and 97% of the target |

The price is an entry every 5 s while a limit is near, and a raise above its ceiling waits for a commit. A hall's event also leaves room in the pace for leases that end in other halls, and so can be refused. The two changes were not measured apart, and neither was run at scale.

## What the first version got wrong

A review found that it logged things on which a successor could not rely.

| it logged | why that was wrong | now |
| --- | --- | --- |
| a lower cap or a pause as soon as it was reported | the power was still falling | a server that has just changed keeps its last ceiling |
| a sliced server as stopped | only its reports say where its slices were shifted, so the ripple could be understated | its shift is logged too: see below |
| the usual grace for a failed cap | the end of its lease lowers nothing | it has the longest |
| in any format | format 4 has no such entry | only from format 5 |

A test failed for each of the first two. The others were found by reading.

## Sliced servers

While sliced servers counted as running, a sliced hall that was lost with the leader fell at 126% of the limit. With no ceilings it fell at 231%.

To count silent slices at an unknown phase would gain nothing: they might all come at once, which is the same as running. So the log has each shift, and a shift waits until the log counts its server as running. That costs a shift one round, 0.2 s, and only under a minute's limit.

That passed the known test, at 97%. It was a wrong guess that this was the whole cause. We tried six moments and halls for the same cut, on 20 simulated servers that drop 40 kW in 200 s:

| change | the largest fall in each run, as % of the limit |
| --- | --- |
| none | 126, 109, 127, 178, 183, 99 |
| shifts are logged | 97, 101, 107, 133, 116, 97 |
| shifts, and a glide's line ignores the ripple | 112, 100, 114, 128, 124, 108 |
| shifts, and a glide's end allows for its plan's ripple | 129, 84, 137, 213, 137, 130 |
| all three | 81, 81, 92, 103, 91, 81 |
| **and a large fall is logged once it has settled** | 81, 81, 92, 99, 89, 81 |

With no fault at all, that glide fell at 96% of the limit. Its end left room only for the present ripple, which is none until slices begin, so the end sank as it came near. Its line also moved with each job that was sliced, so jobs were paused and resumed until the last second. Neither mend helps without the other.

## A site change

**Problem.** Any site change cleared the ceilings, and began a term. With a hall silent during an event, adding an unused workload made power fall at 136% of the 15 s bound on real daemons. On 20 simulated servers the change counted as 292% of the limit.

| option | against |
| --- | --- |
| Refuse the change while many servers are silent | It may be the change that mends their relay. Not built |
| Keep them if the roster is the same | An added server or a new rating would still void them. Not built |
| The leader puts renumbered ceilings in the change | A lift can be logged after it. Not built |
| **The ledger keeps the old inventory beside them, and the next leader matches servers by name** | The state holds two inventories until that leader's first entry |

They are carried over one change only, since a term with no minute's limit neither obeys them nor replaces them. A new leader's first lift logs the whole table, because the log's rows may be in the old order.
The matching runs as a term begins, and only if the roster has changed.

## What is left

A pause is logged about 3 s after it is obeyed, and a shift up to 10 s after. If the server and the leader are both lost before that, the successor sheds as much again.

Plan 46040164, in which power fell too slowly with no controller, passes since this change. Its cause was never traced, so that may be chance, and the README still lists it.
