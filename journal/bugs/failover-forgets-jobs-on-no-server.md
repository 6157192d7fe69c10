# A new leader forgot what jobs on no server had in the load

**Found by.** an independent reviewer of [the rule for held scopes](../load-of-a-held-scope.md)

**How it showed.** A gang grew light in a hold and ended during a failover, and was subtracted twice. A gang that had long waited was cancelled after a failover or a change of the site, and counted as a fall. Either sank a booked drop, and the second also emptied the offer.

**Cause.** A new leader inherited the figures only of jobs that were still on their servers.

**Fix.** It also inherits those of waiting jobs, and settles those of jobs that left before its first look. Figures within 5% of their ratings are left out.

**Test.** `test_a_light_job_that_ends_in_a_failover_falls_only_once` and `test_to_cancel_a_job_that_waits_is_no_fall_in_load`, in `tests/control/metering/test_load_at_start.py`.

**Cost.** Two more bytes a server. A job that was moved to another hall in the hold is still inherited at a guess.
