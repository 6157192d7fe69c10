# A DNP3 latch with a count of 0 lifted the limit

**Found by.** a model tester, on real daemons

**How it showed.** The site went from 60 to 96 kW on a control that was to be executed no times.

**Cause.** Neither the library nor the adapter read the count.

**Fix.** Such a request gets `NOT_SUPPORTED`, and changes nothing. The standard's text was not at hand. `SUCCESS` may be closer to it, but a master could take that for a lifted limit.

**Test.** `test_a_latch_that_is_to_operate_no_times_lifts_nothing` in `tests/adapters/dnp3/test_outstation.py`.

**Cost.** None.
