# OpenADR: a refused modification lifted the old promise

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** A modification made the open interval longer and shallower, and the next one impossible. It got optOut, and the site drew 90 kW against 40 for 10 minutes.
- **Cause:** "Longer" ranked the change with those that ask more, so the easing came before the refusal. The undo then took a whole ramp-up period.
- **Fix:** The part in force is changed last, and an undo asks for the shortest deadline that is accepted.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_a_refused_modification_never_eases_what_is_in_force`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
