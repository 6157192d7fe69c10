# The lever's last bugs, and where its two misses go

[one-lever](one-lever.md) has the design, and [a bug's file](bugs/probe-outwaits-its-results.md) says why probes lost their results.

## A withdrawn raise lowers nothing

A raise that is not answered in 0.75 s is withdrawn. The withdrawal ordered the state that the server had last reported. If the answer was only late, that took the raise back. After a launch the state was "not running", so the agent throttled or froze a new job with no event.

| option | outcome |
| --- | --- |
| withdraw with `run` true, and the old cap | mends launches, but still lowers caps outside any event's footprint |
| lower only while a limit is in force | two behaviours, and the raise had been given room under that limit anyway |
| **repeat the order without its right to raise** | the answer to it tells the level, and the next plan lowers that if it must |

The third is the state in which every new leader starts. Bounds count the raise until the answer comes, as they did before.

## A throttle that tightened itself

An agent tightens a throttle that its meter shows to be weak. It kept reporting the ordered level, so when the cause went, nobody knew that the job was too slow. To loosen it by itself would be a rise that the ramp's book has no claim for. So after 30 s under its level it reports the level that it draws, and the leader raises it like any other.

## Shallow throttles

A type whose jobs all had a least share over 0.6 was never timed. Two things hide so small a fall. One is the cap that comes with the throttle, which by the first reading has given 240 W of a GPU server's 1,080 W at a share of 0.8, and so makes a slow throttle look quick. The other is the job's swing. To cap the job first removes both, if it wants more than the lowest cap.

Noise remains: two readings differ by 9% of that fall. The mean of six could then understate what a throttle leaves by several per cent for the whole type, which no bound covers. So each result has 1.5 deviations added. For a perfect throttle, one simulated run of each found:

| least share | said to leave | said to be late by |
| --- | --- | --- |
| 0.65 | 8% | 0.10 s |
| 0.8 | 13% | 0.25 s |
| 0.85 | 18% | 0.25 s |

Such a finding never replaces one from deep throttles, and events add none. A job that allows only 0.9 is still not timed.

## `firm`: 21.8 MW, and the target is 22

One drill, on seed 4711, from a baseline of 38.05 MW:

| part of what is not offered | MW | what would break without it |
| --- | --- | --- |
| idle draw of the servers that can be throttled | 7.16 | |
| their throttles' tenth, and the 1% that are ignored | 2.93 | a frozen job whose GPUs have work queued |
| the hottest 5% cut off, at the tops of their swings | 3.02 | the scenario's own fault |
| jobs that may only be capped | 2.71 | |
| swings, meters and failed commands | 0.25 | |
| slack, so that the offer stands until it is taken | 0.19 | nothing, but offers would be refused |

Without any slack the offer would be 21.97 MW. Only the tenth is large enough, and it is what makes a promise hold for programs that nobody has measured. A type with no GPUs has no queued work, and to count its freezes in full would give about 0.6 MW. But neither the site's model nor the plant says that a type has none. **Nothing was taken.**

## `calm`: 3.9 to 4.3%, and the target is 4.2

The guess was that real processes lose more than the simulator. It is the seed instead. With the same power, seeds 4711, 90210 and 1 lost 3.93, 4.13 and 4.20% on real processes, and the reports' tables differ in one row: the 64-server training gangs of weight 15 lost 1,300, 10,000 and 13,400 units of value.

The plan takes nothing from those gangs. But an event's first round caps them by a tenth, as cover for caps that may fail, and raises them as the others are proved. A gang that waits over 2.5 s for that has about two servers that ignored the first command. They count as failed for 60 s, since a cap so close to the job's draw cannot be seen to work. A failed cap is not raised under a limit. Its second try has worked, though, so it holds all 64 servers back for the whole event.

The bounds count such a server at its job's full draw whatever its cap. So it is safe to raise it when the plan takes nothing from its job. With that one condition in `plan/raises.py`, seed 1 lost 4.01%.

## What the sweeps found

Of about 500 fresh runs, eight failed, and no two for quite the same cause. Each that was mended is a stored plan.

| plan | cause | mend |
| --- | --- | --- |
| `reserves-752174929`, and `mixed-124018981` from an earlier sweep | A job that drew more than declared saved too often to be watched for a whole swing. Its mean showed the excess, and then sank under the mark in a trough. | The crest that was seen stands. |
| `mixed-752174980` | Agents answered the end of maintenance with their last readings, so every meter under a light job seemed frozen. A drop was refused for 10 s. | Only a report that asks for a lease counts as a new reading. |
| `mixed-752174962` | Any standing limit was taken to stop time limits, so beside a booking that counts on them a refusal had no floor. | One that is over the scope's peak holds no job back. |
| `new-terms-841419429` | A job stopped at its safe point 0.6 s after a throttle that had been ignored. The stop counted as a new change, which dropped the cover for that. | Such a stop is no new change. |
| `minute-ramps-243366943` | A running sum allowed for a cap that was still falling under a new order, but not for a throttle. It was 0.3% low. | It allows for both. |
| `mixed-619844006` | No controller lived during a standing limit's whole period, so its request rightly failed. | The check treats that as a late answer. |
| fleet `619844059` | The simulated operator restored the log onto a disk that a fault then wiped. | The operator picks another controller. |
| `plain-752175002` | Caps were slower than rated, and power rose 2% past the ramp's claims. | None here. |
