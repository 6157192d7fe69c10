# An event that took the whole offer capped `full_speed` jobs

**Found by.** an independent model tester of events

**How it showed.** All 30 servers were capped for up to 5 s, with the target in no danger.

**Cause.** One ignored cap counts as stuck until its retry lands, and the last resort then capped every server.

**Fix.** That resort waits while a cap and a failover still fit before the deadline, and then takes only as many jobs as the excess needs.

**Test.** `test_a_cap_that_is_ignored_once_costs_no_job_its_full_speed`.

**Cost.** None measured.
