# Offers counted on slices that running jobs did not have

- **Found by:** a model tester, on real daemons.
- **How it showed:** After a lower `clock_error_s`, a window's mean was 55.8 kW for 53.9, and read `kept`. After a higher ramp limit it was 27.0 kW for 22.9.
- **Cause:** Agents are told a job's slices once, and each leader worked them out from the file in force.
- **Fix:** A site change leaves the old `SliceTerms` on each sliced instance. Its traits, and any start that is still to be sent, go by those. An adopted instance gets terms from what its agent reports.
- **Test:** `tests/control/test_outlived_settings.py`: `test_a_job_keeps_its_slices_when_the_clocks_are_rated_better`, and the next.
- **Cost:** A field in format 6. While format 5 is in use, the change is refused.
