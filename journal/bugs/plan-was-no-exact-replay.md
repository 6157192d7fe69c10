# A stored plan did not replay its seed exactly

**Found by.** a study of failing seeds

**How it showed.** 2003978 failed as a seed and passed as a plan.

**Cause.** Whole numbers came back from the file as floats, which changed the length of messages.

**Fix.** A drawn plan is encoded and decoded before it is run.

**Test.** `test_a_stored_plan_replays_its_seed_exactly`.

**Cost.** None measured.
