# Tomorrow's bookings held up an urgent event

**Found by.** a model tester, on real daemons

**How it showed.** An event that was due in 5 s waited 4.6 s behind its token's 192 reserves, and was refused.

**Cause.** Every request but a new event counted as due in 1.5 s, and so stood first in the urgent line.

**Fix.** Bookings and cancels of reserves, standing limits and schedules wait in the line for bookings. An amendment or a cancel of an event is due when its event is.

**Test.** `test_an_urgent_event_does_not_wait_for_its_tokens_bookings` in `tests/control/requests/test_bounded_work.py`.

**Cost.** Those requests share 30% of the leader's time with far events.
