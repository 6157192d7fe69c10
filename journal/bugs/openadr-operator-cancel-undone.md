# OpenADR: an operator's cancellation was undone by the next modification

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** Once the cancelled interval's time had passed, a modification got optIn, and the site was cut from 96 to 59 kW.
- **Cause:** A cancellation counted as an operator's only while the grid still asked for that time. The same guess gave a false optOut after a new token and a restart.
- **Fix:** Any name that the log does not show to be the adapter's is an operator's.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_an_operators_cancel_outlasts_the_interval_that_was_cancelled`, `test_an_interval_that_we_cancelled_under_a_new_token_can_come_back`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
