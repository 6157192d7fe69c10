# A planned limit that its sender had lifted came back

**Found by** a model tester, on real daemons. The site stayed at 12 kW where 35 were ordered.

**Cause.** Once the latest limit came from the plan, any earlier limit of the plan could be taken. The time of the sender's own last word was forgotten.

**Fix.** A planned limit carries that time on, and no limit that was called for before it is taken. It costs one field of format 6.

**Test.** `tests/control/events/test_planned_limits.py::test_a_planned_limit_that_was_overruled_does_not_come_back_with_the_next`.
