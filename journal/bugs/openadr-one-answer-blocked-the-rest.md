# OpenADR: one failing answer blocked all later ones

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** The server answered HTTP 500 for one event, and two later events got no answer in 45 s.
- **Cause:** The error ended the round, and the order never changed. An error from the cluster did the same.
- **Fix:** A failed answer goes last in the next round, and an error from the cluster skips only its own event. Going on within the round would stop polling for `reply_s` for each event.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_an_answer_that_the_server_never_takes_holds_up_no_other`, `test_an_event_that_the_cluster_never_decides_holds_up_no_other`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
