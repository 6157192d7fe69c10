# Uploads that came together filled a store's disk

**Found by.** An independent model tester of the stores.

**How it showed.** Eight shards of 60 MB went to stores with room for two. The disks filled, and two controllers beside them stopped.

**Cause.** Each upload looked at the free space once, and nothing was set aside for it.

**Fix.** What an open draft has yet to write counts as taken. A draft also looks at the free space after every MiB, since other programs
share the disk.

**Test.** `test_room_that_is_promised_to_one_upload_is_not_given_to_another` in `tests/shards/test_disk_faults.py`.

**Cost.** One `statvfs` for each MiB.

**Tried.** Not built: `posix_fallocate`. Where a file system lacks it, the C library writes to every block.
