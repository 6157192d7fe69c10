# A damaged journal passed for an older, sound log

**Found by** a model tester, who flipped one bit in `log.sqlite-wal` on the two controllers that held an accepted event. The cluster served again, without the event.

**Cause.** SQLite takes the first bad frame for the end of a write that a crash cut short, and drops the rest. Our checksums cover only rows that it gives us.

| option | |
| --- | --- |
| Parse the journal, and look for good frames after a bad one | It misses damage to the last write, and a journal that was cut short or deleted |
| Sync a second file at each commit | It doubles the time of a commit |
| **Note the last synced row in a second file, with no sync** | It can lag, and can never be ahead, so it raises no false alarm |

**Fix.** `persistence/high_water.py`. The note names the log by a random `application_id`, since an older release may replace the log and leave the note.
The first draft read the note after opening the log. A backup of a running controller would then have called its log damaged, so the note is read first.

**Cost.** One write of 20 bytes to the page cache for each commit. Damage that comes with a power loss, to writes of the last half minute, could still pass, until [the note was synced](damaged-journal-after-a-power-loss.md).

**Test.** `tests/persistence/test_logdisk.py::test_a_damaged_journal_does_not_pass_for_an_older_log`.
