# Runaway jobs, and factors on a meter's unit

## Runaway jobs

Fifteen rows with `End=Unknown`, begun 300 days before a history of ten busy servers, made `plan` offer over twice the true firm drop, with no warning.

| option | why not |
| --- | --- |
| Warn, and count them | The page's figures would still be twice the truth. |
| Leave out every job with no end | The history's last days would look empty, since every job that is really running has no end. |
| Judge by the 99th percentile of the jobs' lengths | Where most jobs last seconds, that is far under the time limit, and real jobs of a week would go. |
| **Leave out those over twice the longest job that ended, within 7 to 60 days** | Chosen. It errs towards selling less, names the jobs, and `--keep-runaways` undoes it. |

The bounds are judgement, and were not fitted to a real site's history. A runaway's `Elapsed` grows with the clock, so that column does not count as an end.

## Factors on a unit

`Energy (1000 kWh)` was read as kWh. To apply the factor would be wrong for `kWh x 1000`, which utilities use in both senses, and would count it twice for a contract that already has `multiplier = 1000`.
So the file is refused until the contract has a multiplier. The test of 27 spellings in four places found a second way in: a row of units that had a factor was not seen as one, so `unit = "kWh"` read it a thousand times too low.
