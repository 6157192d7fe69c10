# Slices, a swing and a resume added up to more than the ramp limit

**Found by.** the simulator

**How it showed.** Six seeds rose by up to 32% too much in a second, 2005069 among them.

**Cause.** Slices had a fixed share of the limit, whatever else rose. Those that counted as giving nothing were ordered too, unseen by the
check on evenness.

**Fix.** Floors, plans and releases give slices only what the widest step and one resume leave. A job whose slices do not fit, or are not
measured, is capped, and sliced only if the promise would otherwise break.

**Test.** `tests/lab/backends/simulated/test_stored.py`.

**Cost.** A small site with a tight ramp and wide swings can lose all that slices gave.
