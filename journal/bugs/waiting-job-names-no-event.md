# A waiting job did not name the event that held it

**Found by.** an independent model tester acting as an operator

**How it showed.** A short job waited beside empty servers for a booking 20 days off, with a general reason.

**Cause.** Placement kept the objection to itself.

**Fix.** A queued job's reason names the event that could not bear the last job of its kind.

**Test.** `test_a_waiting_job_names_the_booking_that_could_not_bear_it`.

**Cost.** None measured.
