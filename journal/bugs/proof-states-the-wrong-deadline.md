# The proof of delivery said 10 s of terms that said 60

**Found by.** An independent model tester of the page, in Chromium.

**How it showed.** An amendment to be deeper within 60 s read "within 10 s" in the report, the list and `terms.csv`.

**Cause.** The ledger had `within_s`, and the view left it out.

**Fix.** The view, the report, the list and `event show` state it. `terms.csv` has it as its last column.

**Test.** `tests/web/test_proof.py`, `test_an_amendments_own_deadline_is_the_one_that_is_stated`.

**Cost.** None measured.
