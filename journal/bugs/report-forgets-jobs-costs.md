# A report lost its jobs' costs

**Found by.** An independent model tester of the clients.

**How it showed.** After 22,000 later jobs had finished, `jobs.csv` had none of its 18 rows, and still said complete.

**Cause.** Costs are kept by job number, and the ledger had forgotten those jobs.

**Fix.** A job's id, servers and weight move to each traced event that charged it, as it is forgotten.

**Test.** `tests/control/requests/test_listings.py`, `test_a_report_keeps_the_costs_of_jobs_that_the_ledger_has_forgotten`.

**Cost.** None measured.
