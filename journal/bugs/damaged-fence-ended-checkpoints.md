# One wrong bit in a store's fences ended a gang's checkpoints

**Found by.** An independent model tester of the stores.

**How it showed.** A token that was too high made the store call the running instance stale: 0 of 15 checkpoints. Other flips stopped the
store at each start.

**Cause.** SQLite has no checksums, and some damage raised errors that were taken for the disk's.

**Fix.** Each row has a checksum, and a row that fails it is dropped. Any error but the disk's drops the file. A saved checkpoint number no
longer deletes anything: only a leader's does.

**Test.** `test_no_flipped_bit_in_the_fences_is_believed_or_stops_the_store` in `tests/shards/test_disk_faults.py`.

**Cost.** After a start, garbage stays until the first audit.

**Tried.** Not built: letting the first leader's fence replace the saved one. A deposed leader could then lower it, and a damaged history
would still shut every leader out.
