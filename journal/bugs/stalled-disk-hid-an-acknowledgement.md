# A stalled disk hid an acknowledgement from a worker

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** The state disk's writes stalled during an upload. Step 205 was acknowledged, and a restarted worker began at 0.

**Cause.** The acknowledgement waited for the disk, while the order was lifted in memory at once. That looked like an attempt that had been given up.

**Fix.** The acknowledgement goes into the orders in memory first. The local copy is kept once the disk is back. Orders are now amended from a fresh reading,
under a lock, so a thread that wakes from the stall cannot undo the news.

**Test.** `test_an_acknowledgement_passes_a_hung_disk_and_its_copy_is_kept_afterwards` in `tests/runner/test_whole_saves.py`.

**Cost.** A worker that begins between the news and the copy gets an error, and the job is restored from the stores.
