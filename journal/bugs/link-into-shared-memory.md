# A link into the rank's /dev/shm was acknowledged

**Found by.** an independent model tester of the stores

**How it showed.** After a move the job failed for good.

**Cause.** Every full path outside the rank's folder was taken for shared storage.

**Fix.** Links are followed, and refused if they end in the rank's folder or its own shared memory.

**Test.** `test_a_link_into_the_ranks_shared_memory_is_refused_by_name` in `tests/runner/test_restarted_workers.py`.

**Cost.** None measured.

**Tried.** To refuse all local file systems would refuse the shared folder of a site on one machine. [A later rule](link-to-the-servers-own-disk.md) covers /tmp.
