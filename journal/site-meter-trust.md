# When to believe the site meter

A Modbus meter read in the wrong word order was known to show about 0 W, which looks like a met
target. The obvious guard is a plausible range. To see if that is enough, we swapped the words of a
million readings around 38 MW (deviation 0.3 MW) and counted those between 0.45 and 51 MW:

| format | under 1 kW | plausible | five plausible in a row |
| --- | --- | --- | --- |
| float32, watts | 53% | 1.3% | 0 |
| float32, kilowatts | 50% | 1.3% | 0 |
| uint32, watts | 0.001% | 1.2% | 0 |
| uint32, kilowatts | 0 | 0 | 0 |

So "about 0 W" is only half of it: the low word becomes the exponent, and the value is close to
random. With a range alone, a false reading would reach the leader about every 80 polls. A reading is
therefore used only as the fifth plausible one in a row. That costs four polls after a start or a
bad reading, during which the leader has the servers' meters.

Trying both word orders and keeping the plausible one was rejected: both are plausible 1% of the
time. The error only says when the other order would fit.
