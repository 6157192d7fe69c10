# A checkpoint that the roll call found showed an older one's progress

**Found by.** Reading the salvage code.

**How it showed.** `job show` and `WATTLEASE_PROGRESS_S` gave the progress of the backup's checkpoint.

**Cause.** Only the lost log had the figure.

**Fix.** Each fence carries it, and the stores [remember it](../papers.md#witnesses).

**Test.** `test_a_found_checkpoint_states_its_own_progress` in `tests/control/jobs/test_witnesses.py`.

**Cost.** Nine bytes in each fence. An attempt that was found whole but never acknowledged shows the progress of the one before it.
