# Jobs let in on their time limits still ran in the window

**Found by.** an independent model tester of events

**How it showed.** On a slow ramp, 200 jobs with limits of 20 s were placed 130 s before a limit of 400 kW, and drew 594 kW in it.

**Cause.** A limit runs down only once its job is launched and uncapped. The wait for the ramp was counted nowhere, and the return after a
window was a fixed 60 s.

**Fix.** The schedule lends every job the time that the ramp's backlog needs, the proposed starts included, and takes a return to last as
long as the ramp needs.

**Test.** `test_jobs_that_wait_for_a_slow_ramp_are_not_let_in_on_their_time_limits`.

**Cost.** On a slow ramp fewer jobs start before a booking.
