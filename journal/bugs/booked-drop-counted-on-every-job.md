# A booked drop counted on every job still running

**Found by.** the simulator, and the manual, which admitted it

**How it showed.** The whole offer was accepted a day ahead. Jobs that ended with none to replace them made that a miss.

**Cause.** Admission took today's load for the load at the start.

**Fix.** In part: [up to half of the offer is kept back](../jobs-that-end.md).

**Test.** `test_a_whole_offer_booked_a_day_ahead_can_be_kept_though_nearly_half_of_the_jobs_finish` in
`tests/control/power/test_booked_drops.py`.

**Cost.** Half of a floating drop's offer, from an hour ahead.
