# Lease length and election timeout

A short lease caps the site whenever the network hiccups. A long one keeps cut-off servers at full
power for longer, so less can be promised. The defaults, 4.5 s and 0.3 s, and the limits in
`Timing.check` came from arithmetic. This sweep tested them, and went past those limits.

`python bench/lease_length.py --runs 4`, on the simulator at bf21dd0. The troubles hit `calm`
scaled to 120 servers with no event, so every lapse is needless. Figures are medians over seeds,
with the worst in brackets. The offers are for all 12,000 servers, on three seeds that agreed to
0.1 MW. A star marks a timing that a site file refuses.

## The lease, with the election timeout at 0.3 s

Lapses for each 100 servers. Loss lasts 30 s, on every link.

| lease | 2 s* | 2.5 s* | 3.3 s* | 4.2 s | **4.5 s** | 5.2 s | 7 s* | 10 s* |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| leader killed or frozen | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| two leaders frozen in a row | 0 (0.8) | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| network stalls 1 s | 67 (72) | 0.8 (2) | 0 | 0 | 0 | 0 | 0 | 0 |
| network stalls 2 s | 100 | 120 (124) | 62 (67) | 0 | 0 | 0 | 0 | 0 |
| network stalls 3 s | 100 | 100 | 117 (126) | 73 (74) | 28 (44) | 0 | 0 | 0 |
| 5% loss | 12 (17) | 0 (0.8) | 0 | 0 | 0 | 0 | 0 | 0 |
| 20% loss | 147 (167) | 33 (40) | 6 (7) | 0.4 (0.8) | 0 | 0 | 0 | 0 |
| 40% loss | 563 (602) | 294 (312) | 126 (132) | 36 (40) | 25 (30) | 7 (12) | 0.4 (0.8) | 0 |

Work lost, in seconds of the whole site's output, and the firm offer in MW:

| lease | 2 s* | 2.5 s* | 3.3 s* | 4.2 s | **4.5 s** | 5.2 s | 7 s* | 10 s* |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lost to a 2 s stall | 0.68 | 0.62 | 0.45 | 0 | 0 | 0 | 0 | 0 |
| lost to a 3 s stall | 0.86 | 0.79 | 0.74 | 0.52 | 0.35 | 0 | 0 | 0 |
| lost to 40% loss | 4.0 | 3.1 | 1.9 | 0.67 | 0.57 | 0.17 | 0 | 0 |
| firm in 1 s | 24.7 | 24.7 | 24.7 | 24.7 | 24.7 | 24.7 | 24.7 | 24.7 |
| firm in 2 s | 24.8 | 24.8 | 24.8 | 24.8 | 24.8 | 24.8 | 24.8 | 24.8 |
| firm in 5 s | 26.3 | 26.0 | 25.6 | 25.4 | 25.4 | 25.4 | 25.4 | 25.4 |
| firm in 8 s | 26.5 | 26.5 | 26.5 | 26.5 | 26.5 | 26.2 | 25.4 | 25.4 |
| firm in 10 s | 26.5 | 26.5 | 26.5 | 26.5 | 26.5 | 26.5 | 26.3 | 25.4 |

The lease is worth 1.1 MW at most, which is what the 5% of servers that may be cut off give by
capping themselves. None of these leases is short enough to help in 1 or 2 s. Two random fleets
(`--fleet mixed`) lapsed in the same places, and lost 4% of their 10 s offer to a 10 s lease.

## The election timeout, with the lease at 4.5 s

| election timeout | 0.08 s* | 0.15 s* | **0.3 s** | 0.45 s | 1 s* |
| --- | --- | --- | --- | --- | --- |
| failover from a frozen leader, s | 0.11 (0.14) | 0.19 (0.23) | 0.41 (0.52) | 0.52 (0.74) | 1.2 (1.6) |
| from two in a row, s | 0.24 (0.28) | 0.40 (0.43) | 0.76 (0.90) | 1.05 (1.2) | 2.7 (3.1) |
| false elections, leader stalls 0.2 s | 1 | 1 | 0 | 0 | 0 |
| leader stalls 0.4 s | 1 | 1 | 0.9 (1) | 0 | 0 |
| 20% loss | 12 (20) | 0 | 0 | 0 | 0 |
| 40% loss | 72 (74) | 1 (5) | 0 | 0 | 0 |
| lapses, 40% loss | 231 (281) | 22 (30) | 25 (30) | 27 (30) | 25 (28) |
| lapses, network stalls 3 s | 22 (24) | 24 (28) | 28 (44) | 26 (37) | 86 (93) |
| firm in 2 s, MW | 25.0 | 24.9 | 24.8 | 24.7 | 24.7 |
| firm in 8 s, MW | 26.5 | 26.5 | 26.5 | 26.4 | 25.8 |

The offers in 1, 5 and 10 s did not change. One false election lapsed nothing and lost no work.

## A wrong guess

The check refused short leases because "every election caps the site". No single election lapsed a
lease, even one of 2 s: an agent whose lease is that short asks four times a second instead of
once. Short leases fail on stalls and loss, and the check's floor of about 4.1 s is near where a
2 s stall stops mattering. The floor stayed, and the message changed.

## The choice

The defaults stay. A 5.2 s lease rides out a 3 s stall, but leaves 0.05 s of the 10 s in which a
cut-off server must cap itself with one retry. A 0.45 s timeout avoids elections that cost nothing
here, and makes every real one slower, which a 1 s event does feel. A site with a poor network can
set either. The simulator gives processes no CPU cost, so an overloaded leader appears only as the
stalls above.
