# Caps of unlike sizes had too little cover

**Found by.** `simulate --fleet --seed 46020025`, and then working out the exact chances

**How it showed.** A hall drew 35 W over its bound of 22.6 kW. The caps of both its running servers had failed, which added 2,274 and 767 W.

**A wrong guess.** Both fail with a chance of 0.9 in 1,000, and the cover stops at 1 in 1,000. So this was first put down to bad luck.
But two caps of one size are both covered, which raised the question of what else the sizes change.

**Cause.** The cover counted failures of one typical size, from the second and third moments. Small caps pull that size under a large one's,
and add too little to the count. So a floor could lack cover even for its one largest cap.

**Options.** This is the exact chance, in 1,000, that failed caps add more than their cover. Each figure is the worst of 90 random scopes
of 2 to 100 servers, first with 3% of caps failing and then with 0.3%.

| cover | all alike | sizes spread evenly | a few large among small ones |
| --- | --- | --- | --- |
| of a typical size, as before | 0.5, 0.6 | 30, 16 | 30, 12 |
| for each size, the likely number of at least that size | 0.5, 0.6 | 0.5, 0.8 | 0.4, 0.3 |
| the greater of the two | 0.5, 0.6 | 0.5, 0.6 | 0.4, 0.3 |

**Fix.** The greater of the two. The second alone would be enough by this table, and would cut the cover of like caps by up to 21%.
It is measured and not proved, though, so it only ever adds to the cover that the drills have run with.

**Test.** `tests/control/bounds/test_failed_caps.py`, in which 8 of 13 cases failed, and the stored plan.

**Cost.** In 16 random runs, floors rose by 0.19% on average, and by 1.9% at most. Nothing changes once ten failures are expected.
Below that the caps are sorted, which takes 25 µs for 20 servers and 73 µs for 2,000. It takes 8.5 ms for 150,000, if only 3 caps in 100,000 fail.
