# A baseline is measured, or the drop is refused

**The problem.** Testers showed drops that read `kept` and gave nothing, [at a site](bugs/restart-invents-a-baseline.md) and [at a fleet](bugs/fleet-froze-an-unsure-baseline.md).
In each, something stood in for readings with no range: the table of loads, one reading, or a frozen figure.

**The decision.** One type, `BaselineDoubt`, says how far any baseline may be from the truth, and whether a drop may count from it. A fleet's is the sum of its sites'.

| option | outcome |
| --- | --- |
| Take the mean of only the seconds on record | [Tried before](fleet-evidence.md): 5.3% too low. |
| Use only the silent servers' rule for missing seconds | Rejected on paper. That rule allows one server's peak, so a hall of one server would pass with no reading at all. Guessed seconds have their own bound, 5%. |
| Count any gap of over 3 s as unrecorded | Built first. A stall of 3.6 s would then refuse drops for 10 s, though the judge bridges 5 s. A gap of 2.5 to 5 s now lies between its two ends. |
| Let a fleet supply a restored site's earlier baseline | Rejected on paper. It could not say how much load has ended since, which is the frozen figure again. |
| Log the last free seconds before anything is lowered | Not needed for safety, and it would put a commit before every urgent shed. They are logged in the next round. If every controller dies in between, tallies rebuild them or drops are refused. |

**What it costs.** The same 89 simulated runs were played before and after, on seeds from 777000. The sample is small, and the later code also had other mends to the gate.

| kind of run | drops asked | refused, before and after | refused for the baseline | accepted with a range | median and widest range, after |
| --- | --- | --- | --- | --- | --- |
| plain | 76 | 30, 30 | 0, 0 | 8, 8 | 1.6%, 2.6% |
| contracts | 82 | 7, 7 | 0, 0 | 14, 15 | 0.3%, 0.7% |
| fleets | 40 | 17, 17 | 0, 0 | 0, 7 | 0.7%, 49% |
| reserves | 13 | 12, 10 | 0, 0 | 0, 1 | 0.2%, 0.2% |

So the new refusals are rare under the faults that are drawn. Two existing tests met them, both in a site's first 10 s: a sandbox, which now waits that long, and plan 61000246 of the minute's ramp, whose first drop is now a limit at the same target.

The worst case is longer than 10 s. A scope that is held down before it has ten seconds on record, as a restored site is by its share, refuses drops from its own baseline until that hold is over and power is back.
