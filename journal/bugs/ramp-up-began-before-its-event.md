# A long ramp-up period got a feasible drop refused

**Found by.** A model tester, on real daemons.

**How it showed.** A drop of 10 kW got optOut, with 73 on offer.

**Cause.** Its second interval had a start from five minutes before the event was issued, for which there was no baseline.

**Fix.** No such interval starts before its event was issued.

**Test.** `test_no_interval_starts_before_its_event_was_issued`.

**Cost.** None is known.
