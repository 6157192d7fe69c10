# OpenADR: an event with optOut went on replacing another

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** The site held 85 kW, where the only event with optIn asked for 50.
- **Cause:** After a refused modification the old terms were kept, and they decided priority.
- **Fix:** Only a newest modification that has optIn replaces anything.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_an_event_whose_modification_got_opt_out_replaces_nothing`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
