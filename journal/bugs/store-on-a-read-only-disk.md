# A store could not start on a read-only disk

**Found by** a model tester. The store served its copies until it was restarted, and then exited with a disk I/O error.

**Cause.** SQLite must write to recover its journal. To open the file as immutable would skip the journal, and so forget the newest fences.

**Fix.** On a read-only file system the store opens a temporary copy of its fences, and lets nothing be saved to it.

**Cost.** Such a store takes no new fence until it is restarted on a disk that can be written.

**Test.** `tests/shards/test_read_only_disk.py`.
