# A long schedule always got 503 over plain HTTP

**Found by.** a model tester, on real daemons

**How it showed.** A preview of 120 intervals or more was told that no quorum was up.

**Cause.** Every request was given up after 1.5 s, and the judging may take 10 s.

**Fix.** While there is a leader, a schedule is waited for 10 s longer.

**Test.** `test_a_long_schedule_is_answered_to_a_single_copy_of_its_request` in `tests/control/requests/test_bounded_work.py`.

**Cost.** None.
