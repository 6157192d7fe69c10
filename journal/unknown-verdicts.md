# Why kept windows still read `unknown`

The aim was under 1% inside the fault budget. In about 1,400 random runs on this release's early commits, 24 of 1,280 truly kept windows read `unknown`, which is 1.9%. I replayed those runs with the judge's evidence.

| cause | windows | what was done |
| --- | --- | --- |
| The site's meter had failed | 7 | Nothing. See below |
| A fleet's site was restored from a backup, or forced out, and so counts at its peak | 5, of the fleets' 35 | Nothing. Its seconds are lost |
| A window of 2 s had no whole sample | 2 | Mended |
| On a scope of a few servers, cover for one cap that could have failed is over the 3% of slack | 3 | Nothing. It goes with size |
| The leader was lost 0.7 s into a deadline of 2 s, on hardware that is worse than rated | 1 | Nothing |
| Read `kept` when replayed on later code | 6 | |

So 16 are left, which is 1.3%, or 1.7% if the last six only moved to other seeds. The fault budget has no failed meter in it. Without those windows and the fleets', 4 to 10 of 1,238 are left, which is 0.3 to 0.8%. In fresh runs on later commits, 1 of 219 sites' windows read `unknown`, and 2 of 5 fleets'.

**Short windows.** A sample was weighed only if it lay wholly inside the window, unless the window was under 2 s. One of exactly 2 s has a second for that. Samples at 10.499 and 11.501 s missed it, and so did a failover's gap. Samples at the edges now count in any window under 3.5 s.

Two changes would have met the figure, and each would let a real miss read `kept`:

| option | would clear | why not |
| --- | --- | --- |
| With a failed meter, add the last measured overhead to the servers' bound | 7 | The meter is there because that load can change. A statement gives `kept` as proof |
| Bridge a single doubtful second, as a gap is bridged | 3 | A gap is safe because nothing is raised with no leader. A doubtful second has a leader |
