# A copy that was cut short hid its intact twin

**Found by.** The work on [a release that was not taken](../release-not-taken.md), from which the fix is carried over.

**How it showed.** In a simulated run, one copy of a checkpoint was cut short before a restore. The job went back to an older checkpoint,
and the stores deleted the intact copy when the roll call ended.

**Cause.** The salvage took two sizes under one digest for two different shards of one rank, and so passed the checkpoint over.

**Fix.** It takes the longest copy of each digest. The audit then repairs the other.

**Test.** `test_a_copy_that_was_cut_short_does_not_hide_its_intact_twin`, in `tests/control/jobs/test_roll_call.py`.

**Cost.** None measured.
