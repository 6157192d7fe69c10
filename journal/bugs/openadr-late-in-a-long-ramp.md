# A feasible OpenADR drop got optOut late in a long ramp

**Found by.** a model tester, on real daemons

**How it showed.** The adapter had been down for 240 s. A delta that was due in 6 more minutes got optOut, with 0 MW feasible.

**Cause.** Our event started at the grid's date of issue, and the cluster no longer had the readings for a baseline from then.

**Fix.** A start that is over a minute old gives way to the present. The target is still due at the grid's time.

**Test.** `test_an_event_that_is_seen_late_in_a_long_ramp_starts_when_there_is_a_baseline` in `tests/adapters/openadr/test_promises.py`.

**Cost.** None.
