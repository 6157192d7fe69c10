# Jobs were thawed in an event once their loans failed

**Found by.** A model's reading of the manual, which called it a limit.

**How it showed.** With the right to patch Jobs taken away, a Job was thawed at its next loan, which could miss the event.

**Cause.** Time was lent only 5 minutes ahead.

**Fix.** A Job is lent every accepted event that it could meet at once, up to four times its own deadline. Later debts come out of that, and a Job whose loans fail stays sliced until it is used up. A firing is still lent only as it begins.

**Test.** `test_a_job_is_lent_a_whole_event_as_it_is_booked_and_then_needs_no_other_loan`.

**Cost.** A Job keeps that time if the event is cancelled, or never slows it.
