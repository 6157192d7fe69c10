# A damaged journal passed for a sound log after a power loss

**Found by** a reading of [the first fix](damaged-journal-passed-for-sound.md), which left this open.

**How it showed.** The note of the last synced row was only in the page cache. With the note as a power loss leaves it, and a bit flipped in the journal's last write, the log loaded without that write.

**Cause.** SQLite's recovery keeps frames up to the last valid commit (`wal.c`). A damaged last write and a torn one are the same bytes, so only a second, later sync can tell them apart.

**Fix.** The note is opened with `O_DSYNC`, and is written before the row is acknowledged.

**Cost.** A second sync for each write: the median write went from 1.8 and 1.9 ms to 2.6 and 3.7 ms, in two runs on a busy shared disk. With each flush delayed by 0.45 s, a tester saw commits go from 0.47 to 0.93 s, and failovers from 1.2-1.8 to 2.1-2.9 s. The lease budget has room for syncs half as slow as before.
A disk that damages both the note and the journal is still an old copy, which the restart rule allows on one controller.

**Test.** `tests/persistence/test_logdisk.py::test_a_damaged_journal_is_seen_after_a_power_loss`. It models the power loss. No machine was switched off.
