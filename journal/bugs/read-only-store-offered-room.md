# A store that could not write offered room

**Found by.** Reading the code, after a tester of the stores named read-only disks as a lead.

**How it showed.** Only in a test of one store: it reported room again 5 s after each failed write.

**Cause.** Nothing but a shard ever tried the disk.

**Fix.** The store makes an empty draft every second, and after a failure writes and fsyncs it too.

**Test.** `test_a_disk_that_takes_no_writes_offers_no_room_until_it_does` in `tests/shards/test_disk_faults.py`.

**Cost.** One empty file a second.
