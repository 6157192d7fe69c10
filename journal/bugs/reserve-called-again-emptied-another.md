# A reserve that was called again and again took another's load

**Found by** a model tester, on real daemons, with no fault. One reserve was called each time that it read `armed`. Another then gave 23% of what was sold.

**Cause.** Each firing counts from the low that the last one left, so they add up. Admission keeps room for one. A reserve read `armed` as soon as the ladder could give its own MW.

**Fix.** It reads `recovering` until every other reserve that stands could also be given after it.

**Cost.** Beside other reserves it recovers later, though never later than its stated `recovery_s`.

**Left open** at first: a call that comes while it reads `recovering`. That is now [held back](recovering-reserve-emptied-another.md).

**Test.** `tests/control/events/test_rearming.py::test_one_that_is_called_whenever_it_reads_armed_leaves_another_whole`.
