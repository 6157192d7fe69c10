# One gang with long steps held up every measurement of stops

**Found by.** the work on reserves, whose fix is carried over

**How it showed.** Sliced jobs were not offered for minutes.

**Cause.** No probe began while any was open.

**Fix.** Other kinds do not wait for a probe that waits for a step.

**Test.** `test_a_gang_with_long_steps_holds_up_no_other_kinds_sample`.

**Cost.** None measured.
