# OpenADR: a replaced event resumed a whole ramp-up period late

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** The grid cancelled the replacing event, and the site ran at 96 kW against 50.
- **Cause:** The cancellation came first, and the other event was then treated as one seen late.
- **Fix:** It resumes first, at the shortest deadline that is accepted. The first fix missed a resumption that was already booked and on its way: seed 57 of `test_histories.py` showed that.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_a_replaced_event_resumes_at_once_and_before_the_other_is_cancelled`, `test_a_resumption_that_is_on_its_way_is_brought_forward`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
