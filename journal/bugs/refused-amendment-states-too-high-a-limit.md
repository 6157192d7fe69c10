# A refused amendment stated too high a lowest limit

**Found by.** An independent model tester of the clients.

**How it showed.** After the load had fallen, the refusal named a limit of 44.9 kW, and 27 kW was then accepted.

**Cause.** The feasible drop counts from the fallen load. The command and the page took it from the stated baseline.

**Fix.** Both take it from the baseline less the fall, unless the amendment moves the start, which begins the count again.

**Test.** `tests/cli/test_amendment_text.py`, and `test_a_refused_limit_counts_from_the_load_that_is_left` in `tests/web/test_forms.py`.

**Cost.** None measured.
