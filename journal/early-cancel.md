# A window's mean is kept from its first second

**Problem.** Seed 300319 of the old draw cancelled an event 4.8 s into a 23 s window, and it delivered
99.6%. The aim allowed for jobs' swings averaged over the whole hold, and the first shot could land
anywhere inside the 3% of slack.

A square swing of size s can put at most s times half its period into any stretch. The old aim spread
that energy over the hold. The new one pays it first: the full swing is allowed for until half a period
has passed, and none after. The energy is the same, and every prefix of the window is covered. Likewise
the worst case must now be under the target itself at the deadline, and earns the 3% over the next 3 s.

That also made admission one inequality. Before, the floor was the larger of the level and the peak over
1.03, and the shedder's ceiling was something else again.

The old rule is 53c26d2. Simulated, 12,000 servers, seed 11, old against new:

| | delivery | throughput lost | peak against a target of 32.05 MW |
| --- | --- | --- | --- |
| `calm` | 101.13%, 101.23% | 3.93%, 3.93% | 32.17, 32.17 |
| `halvard` | 101.48%, 101.37% | 5.74%, 5.55% | 32.16, 32.17 |
| `fast` | 103.95%, 106.94% | 6.40%, 6.30% | 32.34, 32.26 |

I expected the deeper first shot to cost throughput with a one-second deadline. On this seed it did not,
but it delivers three points more than was asked, which some programs penalise. I kept it, since short
delivery breaks a promise and excess does not.
