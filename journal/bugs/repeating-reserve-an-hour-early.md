# A repeating reserve began an hour early

**Found by.** a model tester, on real daemons

**How it showed.** One that started in the second of the two hours that come twice was booked for the first.

**Cause.** To add even 0 days to a time resets its `fold`.

**Fix.** The first day is not shifted.

**Test.** The last test in `tests/model/test_reserve_terms.py`.

**Cost.** None.
