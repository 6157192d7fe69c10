# Kept windows and delivered firings read `unknown`

**Found by** sweeps of the simulator, and a model tester on real daemons.

**The count.** In about 1,100 earlier runs, 28 of 917 truly kept windows inside the fault budget read `unknown`. Twenty of those runs were played again, and gave 21 such windows.

| cause | windows | now |
| --- | --- | --- |
| The site had a meter, which in 9 had failed, so nothing showed the load beyond the servers | 10 | Those 9 are unchanged. Nobody could have seen them |
| The upper bound passed the limit for a second or two, mostly as slices began | 9 | 5 are `kept`, though the runs also differ slightly. Of the other 4, 3 are on hardware that is worse than rated |
| The window was under a second long, or its last seconds had no leader | 2 | Unchanged |

**Cause of the second.** A server whose slices are only beginning counts as running. Its pulse was then added to the ripple as well. In one hall that made 33.4 kW of a true 27.4.

**Fix.** The verdict's bound takes the lower of that sum and another: such servers at the top of their draw, with the ripple of the others alone. No plan or promise uses it.

**Firings.** On real daemons under 79 faults, one of six delivered firings read `unknown`. Two quick changes of leader had left 3.8 s unread in its baseline, where 3 s were allowed. A verdict and a drop's baseline both bridge 5 s, so a firing's now does too, at the lower of the gap's two ends. In the simulator, one of 22 read `unknown`, with two relays lost and too little load.

**Result.** In 47 fresh runs, 5 of 145 kept windows inside the budget read `unknown`. Three shared one gap of 5.03 s between two paused leaders, and two were on a site whose meter had gone silent. No missed window read `kept`. The aim of 1% is not shown to be met.

**Cost.** A firing after a gap of 3 to 5 s aims lower, by what the gap leaves in doubt.

**Tests.** `tests/control/metering/test_beginning_slices.py`, and the last in `tests/control/events/test_owing.py`. The plan `mixed-381477008` in `tests/known` shows what is left.
