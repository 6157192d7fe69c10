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
| a sliced server as stopped | only its reports say where its slices were shifted, so the ripple could be understated | it counts as running |
| the usual grace for a failed cap | the end of its lease lowers nothing | it has the longest |
| in any format | format 4 has no such entry | only from format 5 |

A test failed for each of the first two. The others were found by reading.

## What is left

A sliced hall that is lost with the leader falls at 126% of the limit, where it fell at 231%. To mend that, shifts would have to be logged too.

Plan 46040164, in which power fell too slowly with no controller, passes since this change. Its cause was never traced, so that may be chance, and the README still lists it.
