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
