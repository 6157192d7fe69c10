# A failed resume was hidden after a failover

**Found by.** an independent model tester of jobs

**How it showed.** The job read `running` for ten minutes with no program at work.

**Cause.** The supervisor waited to be released, and a new leader releases only ranks that are saving or held.

**Fix.** A rank that waits for the verdict on its save reports that it is saving.

**Test.** `test_a_resume_that_cannot_be_started_does_not_cost_the_checkpoint` in `tests/runner/test_habits.py`.

**Cost.** None measured.
