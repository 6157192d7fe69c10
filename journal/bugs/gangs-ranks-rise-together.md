# A gang that was raised in parts rose all at once

**Found by.** an independent model tester of the core

**How it showed.** Five gangs of four, each under the limit, broke it after an event.

**Cause.** Ranks wait for each other, so the rise that was booked for the first came with the last, on top of the next gang.

**Fix.** The ramp takes a gang whole, unless it would not fit in a clear budget.

**Test.** `test_a_gang_is_raised_whole_unless_it_is_larger_than_the_budget`.

**Cost.** Some of the budget goes unused.
