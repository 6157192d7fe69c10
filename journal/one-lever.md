# One lever

**The last commit with slices, measured stops and the head start is 427082b1** (0.6.0). e323243b deleted them.

## The problem

A cap takes a server down to its lowest cap, which on the reference site is 71% of a GPU server's draw, and it takes 2 s. To go lower or quicker, 0.6.0 stopped and resumed jobs in a period of 2.2 s, and the leader chose each job's phase so that the sum was flat. Measured on 427082b1:

| what slices did | figure |
| --- | --- |
| They beat when servers were lost, so by default no GPU job was sliced. | `rated` offered 4.8 MW in 1 s, where caps alone give 3.8. A site of 1,165 MW offered nothing. |
| They were all or nothing. | Those offers were delivered at 175 to 211%. |
| Each job's stop had to be measured first. | `churn` offered 3.2 MW. |
| They stalled a program for 1.6 s. | A web service's p99 went from 10 to 1,628 ms. |
| The leader balanced their phases. | 102 of its 274 modules named them. |

## The choice

An order is one number, a *level*. From the lowest cap up it is a cap. Under that it is the lowest cap and a throttle, whose share is (level − idle) / (lowest cap − idle). [cpu-throttle](cpu-throttle.md) and [gpu-throttle](gpu-throttle.md) say what a throttle is on real hardware.

The mapping is fixed, so a level is a ceiling whatever the job wants, and the leader and the agent agree on it with no message. Its price is that a job that wants less than the lowest cap ends under its level. The leader knows what each job wants, and chooses the level for that.

### Who decides between cap and throttle

| | the agent, from a level and a due time | **the leader, by a fixed mapping** |
| --- | --- | --- |
| a quick, shallow event | every server throttles at once, and lets go as its cap bites | a few servers go to their floors, and are raised once the others' caps have bitten |
| servers ordered for 6 MW in 1 s | about 9,000 | about 2,000 |
| rises that no order marks | all of the handover. If it waits for the meter, the site first undershoots by about 4.5 MW | only the return from a dip, which has a fixed pace |
| what it must trust | that each cap is as quick as rated | nothing more |
| in the leader | no bridge and no first shot | both stay, on throttles |

These figures are arithmetic on the reference site. The first design was not built. It would take some 200 lines out of the leader, but it gives the ramp's book a rise of megawatts whose timing 9,000 agents choose.

The head start, which sent orders before an event was judged, went too. It had hidden the time that choosing phases took.

### The dip

At 1 s a cap has given only a quarter of its fall, and a throttle of a quarter then leaves a quarter of a draw that is still high. So a server that is sent to its floor goes under its least share for 0.5 s, and returns over 3.5 s as its cap bites.

| | `rated` in 1 s |
| --- | --- |
| no dip (arithmetic) | 17.8 to 18.4 MW |
| **a dip whose return takes at most half of the ramp limit** (real processes) | 19.8 MW |
| a dip that follows each server's meter | not built: the leader could not know when it would come back |

The depth is fixed for each server type by the site file alone, so that the standing claim in the ramp's book is a plain sum. A site with a tight ramp gets a shallower dip, and one with slow caps gets none.

**The first version dipped every job, and the simulator killed programs in 13 of 257 runs.** They stated `least_run = 0.2`, needed exactly that in any 20 s, and a window that began with the dip had 0.19. Paying the deficit back would need a floor of 0.266 to 0.274 in place of 0.25, which costs 0.3 to 0.5 MW at every deadline. So a stated `least_run` is now a hard floor, with no dip. The default is a quarter, and a fifth over any 20 s.

### Freezes

A freeze always comes with a throttle of a tenth, and a promise counts only that, until the server's meter shows the job at rest. Queued work can outlast a stop by seconds, and this is what let the measuring of each job's stop go. It costs the offer of freezable jobs a tenth of their capped draw. On 100 such servers, a reserve of 469 kW that 0.6.0 had taken is 28 kW short.

On a site with a minute's limit, that uncounted tenth is a fall beyond the drop. A stored plan with three halls' whole offers came to 147% of the limit. Planning on the likely draw would not have helped, since a whole offer needs every server. So such a site freezes nothing, which costs no offer.

### What is measured

A type's throttle counts only once agents have timed it by their own meters, on six servers. They time every deep throttle, so each event measures it again, and the leader probes every 30 minutes. Nothing is measured for each job, so a new job counts from its start. A slow throttle counts with its measured lag, and a weak one with what it left.

A job that would get quick slices is not probed, since with no event no job may be stopped. A type that runs only such jobs stays untried, and gives only its caps, unless the site sets `probe_by_slices`.

## Rises along slopes

A throttle acts in 0.2 s, so lifting it is a step. In steps, a gang of 64 GPU servers is 170 kW, and one of 2,000 could never come back under a limit of 1 MW/s. So a raise under the lowest cap is a *slope*: five even steps in one second, and as long a stride as the book has room for. A slope that is late is cut short, and the agent reports where it got to.

The simulator found these in the first 400 runs:

| what went wrong | the mend |
| --- | --- |
| A slope was taken for a trim, so the old reading stood for 2 s. The minute's window saw no rise, and gave its room away four times: 48 kW in 2 s, under a limit of 64 kW a minute. | Only a raise that was taken back counts toward the level before a change. |
| A throttle that is slower than a step trails the line, and one that is quicker leads it. | The book's cases for caps' speeds now vary the throttle's too, and use its measured lag. |
| A second slope put off the tail of the first. | It waits until the last step has settled. |
| One step in a hundred is ignored, which doubles the next. | Each step is commanded twice. |
| A throttled gang was cancelled, and its throttle was lifted while it still drew. The site went 12% over its target. | The agent lifts a throttle only once the job has wound down. |
| A tenant that may not be throttled came to a throttled server. | The book keeps room for the largest such step. |

Bringing the tests to the lever found some twenty more, and a tester four on real daemons. [bugs/](bugs/) has the worst. After the first mends a sweep failed 3 runs of 267, where the first had failed 47 of 257. Two other failing seeds, 819902300 and 819902388 (mandatory limits), fail on 0.6.0 too.

## Confirming 11,000 orders

A whole offer now orders nearly every server, where slices ordered a part. On crowded cores their answers took 0.45 s, and the running sum counted any that came after 0.2 s at its peak. A look then had to confirm the event, and it also reset the count by which the sum gives up on cut-off servers. `rated-slow` was accepted after 0.9 to 1.05 s, and refused after 1.3 s in two runs of four. On a large site the sum now allows answers as long as a plan does, and keeps its count across looks.
