# A job that was resumed before an event stayed `never`

**Found by.** A model tester, on real daemons.

**How it showed.** The site drew 40 kW against 30.9.

**Cause.** Near an event every registration was kept, so as to thaw nothing.

**Fix.** One that says `never` has nothing to thaw, and is not kept.

**Test.** `test_a_job_that_is_resumed_under_a_hold_can_be_sliced_again`.

**Cost.** None is known.
