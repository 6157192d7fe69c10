# One fall in frequency fired a reserve twice

**Found by** random runs (`--reserves`, seeds 11340, 11744 and 12779), from which a model inferred the cause. A test that silences the sensors during a fall confirmed it.

**Cause.** The leader released a firing when triggers stopped coming. They also stop when nobody can read the frequency.

**Fix.** The frequency counts as low until some sensor is read above the trigger, and `recovered_s` counts from then. Relays' digests already had those readings. The simulator's relays now send them too.

**Cost.** If every sensor dies during a fall, the site is held down for 15 minutes, or until an operator cancels the firing.

**Test.** `tests/control/events/test_frequency_sensors.py`.
