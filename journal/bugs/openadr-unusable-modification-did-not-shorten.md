# OpenADR: an unusable modification did not end the old promise with it

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** An hour was cut to 15 s with a setpoint of 0. It got optOut, and the hour stood.
- **Cause:** Terms that cannot be promised were reduced to a reason, with no times.
- **Fix:** The end is read apart from the signal.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_an_unusable_modification_still_ends_the_old_promise_with_it`.
- **Cost:** None.
