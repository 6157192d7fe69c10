# OpenADR: an event for the site's other name and a hall was taken for the hall's

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** A limit of 70 kW for a site of 96 was put on a hall of 48. It got optIn, and nothing was shed.
- **Cause:** Only the site's own name counted as naming the whole site.
- **Fix:** So does a `resourceID` under `targets`.
- **Test:** `tests/adapters/openadr/test_dispatch.py`: `test_a_name_under_targets_is_the_whole_sites_even_beside_a_hall`.
- **Cost:** None.
