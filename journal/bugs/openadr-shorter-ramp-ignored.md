# OpenADR: a shorter ramp-up period got optIn and changed nothing

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** A deeper target was due in 10 minutes, and a modification made that 10 s. It got optIn, and the site stayed at 84 kW against 50.
- **Cause:** A deadline was sent only with a new amount.
- **Fix:** The time from which the log is deep enough is compared with the window, before the amendment and again before optIn.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_a_shorter_ramp_brings_a_deeper_target_forward_or_gets_opt_out`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
