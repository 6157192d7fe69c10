# An emptied state folder let an old save replace the checkpoint

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** An agent came back on an empty state folder. A restarted worker was given no checkpoint, though step 409 was acknowledged. Its save at step
61 then replaced that one.

**Cause.** Rebuilding the rank's folder deleted its orders, and the worker took no orders to mean no checkpoint. The only comparison of progress was with a file
on the lost disk.

**Fix.** A rebuilt folder first says that any checkpoint may be in the log, so `restore_folder` raises until the next one is kept there. It also raises while
the folder is missing. From format 6 the leader compares each shard's progress with the manifest in the log.

**Test.** `test_a_worker_on_an_emptied_state_folder_does_not_begin_from_nothing` and the next in `tests/runner/test_whole_saves.py`, and
`tests/control/jobs/test_succession.py`.

**Cost.** Such a worker's job is restored through the leader, which counts as one failure, even if it had no checkpoint.

**Weighed and dropped.** A new field in the orders. Released copies of `wattlease.job` raise on an unknown one, and would kill running jobs. A huge acknowledged
number protects those copies too.
