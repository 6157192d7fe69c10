# Making the simulator able to catch things

**Problem.** The first 48 random runs raised one alarm, and it was false. That says little unless
broken cores fail, so eight bugs were planted, each by a subclass in `tests/sim/planted.py`.

**First attempt.** Seeds 1 to 24, with the drill's checkers, direct checks on leases and the log, and
faults drawn blindly:

| planted bug | runs that caught it |
| --- | --- |
| acknowledging one copy | 24 |
| no ramp budget after failover | 7 |
| no token check | 1 |
| a move started again after failover | 1 |
| voting before catching up | 1, and only as a missed deadline |
| a lease timed from receipt | 0 |
| a raise without compare-and-set | 0 |
| a read without a quorum | 0 |

Each of the last four needs a coincidence that blind faults rarely make, or leaves nothing to see.

| bug | what was missing | added | then caught in |
| --- | --- | --- | --- |
| lease from receipt | a late lease finds the cap already low, so power does not change | a check on the lease that reports claim; `stall`, which holds messages and delivers them at once | 3 of seeds 1-30 |
| compare-and-set | the check allowed any version since the last lowering | only the last reported version; `flap`, quick restarts of agents | 7 of seeds 1-30 |
| voting | a bare quorum must commit, and then its other members must be away | `amnesia`, which arranges that | 8 of the first 9 runs with it |
| read | a thawed leader read its messages in arrival order, so it always met its successor first | sockets are read in any order after a freeze; `doze` | 2 of the first 12 runs with it |

**Not caught.** A milder ramp bug, in which a new leader starts with a full budget but keeps to it,
was caught in none of 24 runs. The likely reason is that a successor raises nothing during its first
second. The planted bug is therefore a successor with no budget at all.

**Two standards.** Working out from a record whether its faults stayed inside the budget would put a
second model of admission in the checker. A run is instead drawn either inside the budget, where a
miss is a violation, or past it, where a miss is only reported.

**Size.** Sites have 6 to 44 servers, and a run takes about 2 s of one core. Small sites also found
what large ones would hide: two of the first four bugs were one server being larger than a margin.

**The month skips its quiet time.** A run goes at about 40 times real time, so 30 days would take
some 18 hours. All calendars jump between events, and about 9,800 s are simulated.
