# A limit that was set by hand took the grid's next number

**Found by.** a model's reading of the manual

**How it showed.** If a sender counted 1, 2, 3, its next limit after one by hand was a conflict.

**Cause.** Both had one series of numbers.

**Fix.** Limits are ordered by a number and then a turn. A limit by hand, a default and a planned limit each take the next turn after the latest number.

**Test.** The last tests in `tests/control/events/test_planned_limits.py` and `tests/cli/test_limit.py`.

**Cost.** It needs format 6. Until then the commands take the next number, as before.
