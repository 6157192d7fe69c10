# An override that failed on a full disk left the only log empty

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** The second try said that the log was empty. It was whole in `replaced-1.sqlite`, which no message named. `backup` also
could not read a stopped log on a read-only disk.

**Cause.** The old file was moved aside before the new one was written. Reading a log made SQLite create a journal.

**Fix.** The new log is written and checkpointed in a folder of its own, and only then are the two swapped. A log with no journal, in a
folder that cannot be written, is opened as immutable.

**Test.** The last two tests of `tests/persistence/test_logdisk.py`.

**Cost.** None measured.
