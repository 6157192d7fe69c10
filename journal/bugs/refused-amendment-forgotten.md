# A refused amendment's late copy got 409

**Found by.** an independent tester of repeats

**How it showed.** An amendment was refused, and another accepted. A late copy of the first got 409, not its refusal.

**Cause.** Each acceptance cleared the refusals.

**Fix.** The last 100 are kept, each under its revision, so that an id may still be used again for another revision.

**Test.** `test_a_late_copy_of_a_refused_amendment_is_refused_after_another_was_accepted`, in `tests/control/power/test_amendments.py`.

**Cost.** Those refusals stay with the event. While format 3 is in use the answer is still 409.
