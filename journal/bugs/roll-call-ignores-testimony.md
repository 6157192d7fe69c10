# A roll call gave up checkpoints that a store said were there

**Found by.** a model tester, on real daemons

**How it showed.** In two ways. Two stores started before their disks were mounted, or the restore used a site file from before they were added. The roll call ended, and both good copies were deleted when the stores came back.

**Cause.** Testimony held the roll call only for a store that was listed and silent. An empty one had answered, and an unlisted one was unknown.

**Fix.** While a checkpoint that a store knows of is unfound, the roll call waits for every store that could have it: silent, empty or unlisted. The stores' copy of the inventory now names the stores. One that restarts is asked again. Status names the jobs. The wait ends when they are cancelled, or the operator declares the empty stores dead. The shards of a job that only testimony knows are spared for 30 days.

A tester then started *all* the stores unmounted, which leaves no witness, and lost the checkpoint again. That case now waits for the operator too. The same tester showed that the first try did not wait for a job that the backup lacked, and gave no way to stop waiting for an unlisted store.

Not chosen: waiting whenever a checkpoint is unfound. If every store is there with its own disk, there is nothing to wait for.

**Test.** `test_a_checkpoint_on_two_stores_that_start_empty_is_waited_for` and the test after it, in `tests/control/jobs/test_witnesses.py`.

**Cost.** After two stores are lost for good, the operator must say so before any older job starts.
