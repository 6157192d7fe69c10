# The simulator excused cover from the minute's limit

**Found by** a model's audit of the checks.

**How it showed.** A run could pass the limit by three of its largest jobs, which is the whole of the smallest limit that is drawn. Over-delivery could also make a gentle event count as steep.

**Fix.** No cover is excused. One case is left, which [no controller could avoid](../roll-call-first.md#what-no-program-can-do): past the budget, a fault gets a steep request refused after its roll call. Only the drop that it asked for is excused.

**Test.** `tests/lab/backends/simulated/test_checks.py`.

**Cost.** Sweeps now fail on over-delivery, which is still an open bug. Of 36 fresh seeds, none failed for that.
