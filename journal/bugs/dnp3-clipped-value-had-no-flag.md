# A clipped DNP3 value had no flag

**Found by.** a model tester, on real daemons

**How it showed.** In group 30 variation 4, 96,000 counts were sent as a good 32,767.

**Cause.** The library picks the variation before it clips the value.

**Fix.** Such a value is sent in variation 2, which has `OVER_RANGE`.

**Test.** The last test in `tests/adapters/dnp3/test_outstation.py`.

**Cost.** It overrides a private method of the library.
