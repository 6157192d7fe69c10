# A light phase that had passed sank a booked drop

**Found by.** an independent reviewer of [the rule for held scopes](../load-of-a-held-scope.md), which caused it

**How it showed.** A gang was light for 14 s while the site was held. It was then capped, and grew heavy again. The load was taken to be 24 kW lower, and the drop was missed.

**Cause.** The fall was followed, and the return was not, since a capped job's meter does not show what it wants.

**Fix.** It shows the least that the job wants. A reading over the job's figure raises that, and one at the cap puts back the figure from before the hold. It never goes higher, so swings cannot hide another job's fall.

**Test.** `test_a_light_phase_that_passes_under_a_cap_is_no_fall_in_load`, in `tests/control/metering/test_load_at_start.py`.

**Cost.** None measured. A job that is paused in its light phase still counts as light.
