# A step of a site's calendar moved its share of a fleet's event

**Found by** a model's reading of the manual. In the simulator, a site that was cut off and stepped by 30 s made the fleet miss its target.

**Cause.** A site timed its holds by its own calendar alone.

**Fix.** A leader that sees a step of over 0.5 s keeps each hold from the earlier of its two starts until the later of its two ends.

**Left.** The step is not logged, so a failover forgets it: `tests/known/test_hold_after_a_step_and_a_failover.py`.

**Cost.** The site sheds for longer, by the size of the step.

**Test.** `test_a_hold_is_kept_on_time_though_its_sites_calendar_steps`, in `tests/fleet/test_calendars.py`.
