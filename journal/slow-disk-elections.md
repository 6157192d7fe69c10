# Elections on slow disks

**Problem.** On separate machines, with a synced write at 0.7 to 1 s on every controller, one failover
took 8.3 s and four terms. The raft test for slow disks passed, because it gave every disk the same
speed and no other work, so all votes landed in the same instant. With each write's time drawn at
random, and the leader proposing ten entries a second, a fifth of the failovers needed more than one term,
and the worst took 8.43 s.

**Cause.** A member already held back while its own vote was on its way to the disk. But by the time
that write ended its election timer had long run out, so it polled at once. If the three voters' disks
finished before the candidate's, they made a quorum and began a new term, just as the candidate was
about to win. Each such round cost another write, and had the same odds.

**Options.**

- A longer election timeout would slow every failover on good disks, and no one value fits every disk.
- The candidate could keep its voters waiting with heartbeats. One whose disk has hung would then hold them for ever.
- Votes could skip the disk, since a restart treats its vote as spent. After a power loss on all members
  a term could then be used twice. Not built: it weakens the restart rule.
- Chosen: a member times the write of its own vote, and waits as long again before it starts or supports
  a term. A new term would cost that long anyway. On good disks the wait is a millisecond, so a candidate
  whose disk alone is slow is passed over as before.

**Result.** `python -m bench.log`, 1,000 seeds a row, five members, every disk busy. Times are median, p99 and worst.

| a write takes | the leader | before | more than one term | after | more than one term |
| --- | --- | --- | --- | --- | --- |
| 0.4 to 0.5 s | falls silent | 1.55, 2.50, 3.30 s | 147 | 1.53, 1.78, 1.86 s | 0 |
| 0.7 to 1 s | falls silent | 2.66, 4.74, 6.42 s | 195 | 2.61, 3.12, 3.22 s | 0 |
| 0.7 to 1 s | is killed | 2.37, 4.61, 5.68 s | 203 | 2.30, 2.76, 2.95 s | 0 |
| 0.7 to 1 s | is killed; 10 ms one way | 2.45, 5.80, 8.43 s | 237 | 2.40, 2.81, 5.03 s | 2 |

The rows for good disks did not change. What is left is three writes in a row: one under way, the vote
and the term's first entry. At 0.85 s each, that is more than the lease budget has room for. The figures are
from the virtual network; the run on separate machines has not been repeated.
