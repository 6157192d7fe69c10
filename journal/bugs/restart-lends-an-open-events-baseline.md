# After a restart, a new drop took an open event's baseline

**Found by.** an independent model tester of the core

**How it showed.** All controllers restarted in an event. A new drop was counted from that event's baseline, though jobs had ended since, or
it was the grid's own figure. It shed little or nothing, and read `kept`.

**Cause.** With no free second on record, the open event's baseline stood in unchecked. Only booked drops had been given the jobs' full draw
instead.

**Fix.** It is the lesser of the two.

**Test.** `test_after_every_controller_restarted_in_an_event_a_drop_is_from_the_jobs_there_are` in
`tests/control/power/test_booked_drops.py`.

**Cost.** None measured.
