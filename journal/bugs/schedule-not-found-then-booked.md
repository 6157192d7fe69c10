# A schedule read as not found, and was booked later

**Found by.** a model tester, on real daemons

**How it showed.** Of five weekly schedules that were sent at once, some read `not_found` after their calls had expired, and were then booked.

**Cause.** The queue of schedules ignored expiry, and a read ignored the queue.

**Fix.** One whose call expires before its turn is dropped. A read gets `unavailable` while a new schedule, or a revision whose call has expired, is still being decided.

**Test.** `test_a_schedule_that_reads_as_not_found_after_its_expiry_is_never_booked` in `tests/control/requests/test_bounded_work.py`.

**Cost.** None.
