# Waiting ranks rose by more than their claim

**Found by** a model tester, once, in a record of real daemons with no fault. Power rose at 101% of the ramp limit.

**Cause.** Ranks that are resumed early wait for the last, and rise with it. The claim for that was the last rank's rise times the number of ranks.
After a measurement of the gang's stop, the first ranks had no caps and the last had its lowest. So the claim could be 40% short.

**Fix.** `_with_waiting_ranks` in `control/plan/raises.py` adds what each waiting rank can draw above the last one, under its own cap.

**Test.** `tests/control/ramp/test_waiting_ranks.py`. With two ranks of three uncapped, the claim was 10.5 kW for a rise of 13.4 kW. The tester's record was not made again.

**Cost.** Such a gang's last rank waits for more room. If its whole rise is over the limit, it still goes in one step once the book is clear.

**A test that changed.** `test_last_rank.py` looked at every round in which any raise was wanted and the book was clear. The new timing showed it one in which another server's cap was raised, with no claim and no wait. It now looks at the rounds in which the gang's last rank is paused, and still fails if that rank does not keep saves out.
