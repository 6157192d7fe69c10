# Later reserves erased this month's from its statement

**Found by.** a model tester, on real daemons

**How it showed.** A reserve that had stood and fired was in no statement after 2,000 later ones, which is 21 days of quarter-hours. Standing limits and the intervals of schedules went the same way.

**Cause.** All three were forgotten by count alone.

**Fix.** [They go by age](../thirteen-months.md), and a statement that would lack something is refused.

**Test.** The first three tests in `tests/ledger/test_thirteen_months.py`.

**Cost.** A larger ledger. The decision has the figures.
