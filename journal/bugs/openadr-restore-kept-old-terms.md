# OpenADR: a restore brought back old terms under optIn

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** After a restore, 85 kW was held with optIn for 50, and a cancelled event was booked again.
- **Cause:** Only a missing id counted as an older log. Finished events were never read again, and the whole log only once. A submission that commits after its cancellation had the same cause.
- **Fix:** Revisions and cancellations are compared too, events are watched until their old end, and the whole log is read at each sync.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_a_change_that_a_restore_loses_is_made_again`, `test_a_submission_that_commits_after_its_cancellation_is_cancelled`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
