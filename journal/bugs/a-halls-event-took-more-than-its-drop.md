# A hall's event took more from a reserve than its drop

**Found** by a model tester, on real daemons, with no fault. A hall's limit was booked while the hall was light, and a reserve of 237 to 269 kW then gave 200. In another run a hall's drop of 80 kW slowed jobs that span three halls, and took 243 kW from the site.

**Cause.** The event was taken to remove the difference between its booked baseline and its target, and only inside its scope.

**Fix.** Its depth counts from the scope's load today, with jobs that are starting or parked. What its units lose outside the scope is added, as if the planner chose the units that spill the most. See [footprints](../footprints.md).

**Cost.** Beside a reserve, a hall of jobs that span three halls is offered a third of the spare load, which is the true figure.

**Test.** `test_a_halls_limit_counts_from_the_load_that_the_hall_has_today`, and `test_a_halls_event_counts_what_its_jobs_lose_in_other_halls`, in `tests/control/power/test_footprints.py`.

**What the first fix got wrong.** A model tester found that a hall's booking for tomorrow kept a gang queued for ever. The gang counted in what the event would take, and not yet in the load.
Starting jobs now count in the load from the time by which they are surely in a baseline. `test_a_halls_booking_for_tomorrow_does_not_count_a_start_against_a_reserve` shows it.
