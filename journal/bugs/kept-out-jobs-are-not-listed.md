# Jobs that a booking kept waiting were not listed as held back

**Found by.** An independent model tester of the page.

**How it showed.** With the deepest limit booked, jobs that may not be paused stayed queued beside free servers. The page said that no known
job was held back.

**Cause.** The list had only jobs that had started.

**Fix.** It also has the queued jobs that an event keeps out, among the first 1,000 that wait. Placement looks no further.

**Test.** `test_a_job_that_a_booking_keeps_waiting_is_listed_as_held_back`, in `tests/control/jobs/test_answers.py`.

**Cost.** None measured.
