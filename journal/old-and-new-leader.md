# Comparing the rebuilt leader with the old one

## The problem

The bound, the load, the ramp and the planner were all replaced at once. Stored plans could not show that this was safe, since any change of
behaviour lets a plan pass by no longer reaching its bug. It had to be shown by rates, on fresh seeds.

## Options

| option | |
| --- | --- |
| Demand the same record for each seed | Used only for moves of code. Every new part changes some order. |
| One random stream for the whole network | What we had. One more message anywhere changed every later delay. |
| **A stream for each link, and rates over fresh seeds** | Chosen. Runs still part, but only through what the leader really does differently. |
| Force new terms by a graceful handover | Not built: it would never leave a deposed leader running. |
| **Kill or freeze the leader every 2 to 7 s** (`simulate --new-terms`) | Chosen. It is past the fault budget, so late targets are counted as misses, and compared. |

## Result

Old is `376dbd3` with the streams and the new mode added; new is `69c3a08`. A seed costs 10 s of CPU. The aim was 2,000 seeds of each kind on each
side, and **there were cores for only 744 and 464**, from seeds 92,000,001 and 92,100,001. The new side also draws spread jobs and shared servers.
Runs with those are left out of the ratios, but not of the counts. It also has two oracles that the old lacks, for the load and for the ramp's book.

| | plain, old | plain, new | new terms, old | new terms, new |
| --- | --- | --- | --- | --- |
| runs that fail a check which both have | 5 | 2 | 1 | 2 |
| runs that fail a new oracle | | 2 | | 3 |
| runs, otherwise inside the budget, with a late target | 0 | 0 | 6 | 2 |
| sum of offers, new over old (median) | | 0.995 (1.000) | | 1.002 (0.999) |
| sum of recoveries | | 0.89 (0.89) | | 0.89 (0.93) |
| sum of work lost | | 1.00 (1.00) | | 1.01 (1.00) |
| sum of deliveries | | 1.07 (1.00) | | 0.96 (1.00) |

The counts are too small to tell the rates apart. **One kind is new:** a break of the ramp limit under new terms, which the old leader did not show in
1,082 such runs. An earlier sample of 60 seeds had put offers under new terms at 0.94. The larger one does not bear that out.

Every failing plan of the new side is now among the stored plans. Two have a likely cause, from dumps of the leader's state:

- 92100142: a leader 0.2 s into its term counts a job that has just left twice, as sent away and as stray load, probably from a lagging meter.
- 92000271: a silent server with stray load stays in the table of loads at its peak.

92000505 fails in the same way on both leaders. It, 92000460 and 92100161 [were traced later](bugs/three-breaches-of-the-upper-bound.md). The rest are not traced. The old side ran 1,125 and 1,082 seeds in all, and failed nine. Eight of those now pass:
92000192 was mended, and 92000281, 92000425, 92000682, 92000736, 92100455, 92100758 and 92101013 may only have stopped reaching their bugs.

## Two tests that the rebuild broke

Both were found by bisection. Neither is mended, since a change to the leader draws some 500 simulated tests afresh, and no time was left to follow those up.

- **Sampling level power once a second** (`183b7b7`) leaves the baseline of a read up to 1 s old. Just after a gang starts, that is 2% off. An event's own
  answer samples afresh. The likely mend is to sample in every round for as long as a step lies within the baseline.
- **Capping a large gang while its stop is measured** (`d22293c`) leaves one scenario at 75 kW under a target of 94, where it used to come back to 90.
  Undoing that line restores it, but the line keeps the gang's return within the ramp limit. A guess: the gang heads the queue of raises, does not fit, and holds up the rest. ([It was not that.](what-may-follow.md))
  A checker's test showed this only by chance, since it planted a breach by adding 20 kW. It now plants one at 3.5% over the target, which is closer to the line.

## One failure of a real drill

`test_every_kind_of_fault` failed once. A store was killed at 26 s and came back on an old disk at 28 s. At 28.26 s a job heard that a checkpoint was acknowledged,
which by then had one copy. The record was not kept. The leader vouches for a store for only 1.5 s, so the commit probably came while both copies existed,
and the news was late. If a release is lost, as when the leader was cut off at 18 s, the job's next order to save, 10 s later, tells it of that checkpoint
with no new look at its copies. [The simulator later proved that](bugs/late-news-of-a-checkpoint.md).
