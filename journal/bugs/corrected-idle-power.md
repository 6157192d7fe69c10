# A corrected idle power changed the meaning of measured stops

- **Found by:** a model tester, on real daemons.
- **How it showed:** After `idle_w` went from 1.6 to 1.2 kW, an event's mean was 14.4 kW for a target of 11.7.
- **Cause:** A stop is logged as a share above idle, and as a lag beyond the rated ones. It was read against the new figures.
- **Fix:** A site change forgets every stop whose `StopBasis` it alters, and caps' timings if it alters `meter_lag_s`. The gate judges the change without those stops. Samples carry their basis, so one that is logged just after the change is dropped.
- **Test:** `tests/control/test_outlived_settings.py`: the first three.
- **Cost:** Offers count such jobs only by their caps until they are measured again. While format 5 is in use, the change is refused.
