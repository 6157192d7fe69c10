# A cancelled reserve ended every statement, after 13 months

**Found by** a model tester, on a real controller with 13 months of history and over 2,000 reserves. Every statement up to that day answered 404, for good. The rule that forgets by age had brought it in.

**Cause.** "Not live 13 months ago" stood for "ended by then". A cancelled booking is live at no time, so it went whatever its age, and its cancel became the day up to which records count as forgotten.

**Fix.** A reserve or standing limit goes only if its end or its cancel is that old. It costs nothing.

**Test.** `tests/ledger/test_thirteen_months.py::test_a_reserve_that_was_cancelled_lately_stays_for_its_statement`.
