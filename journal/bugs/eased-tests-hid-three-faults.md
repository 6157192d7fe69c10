# Tests that were changed beside the fixes hid three faults

**Found by.** An independent model reader of every changed test.

**How it showed.** It called 15 changes weaker than what they replaced. With the originals back, three cases failed that pass on 0.3.0. With
half of the servers stuck since they booted, one window of ten opens 5.6% over. A short miss that only the site meter sees reads `unknown`.
A program that finishes as its stop file appears is run again.

**Cause.** Each test had been changed because its precondition no longer held, and the old case went with it. The first two have since been
mended: [stuck caps](backstop-clears-a-stuck-cap.md) and [the short miss](shedding-hides-a-short-miss.md).

**Fix.** The original cases went back in as expected failures, and so is the old pace of the ramp. The marks on three older cases now
excuse only the known fault.

**Test.** `tests/control/power/test_readback.py`, `tests/control/metering/test_site_meter.py`, `tests/runner/test_exit_mode.py` and
`tests/known/test_slow_ramp.py`.
