# Silent servers in one hall hid another hall's breach

**Found by.** a model tester, on real daemons

**How it showed.** With one server cut off elsewhere, a fully metered hall got no DSX alert and lost its DNP3 `ONLINE` flag.

**Cause.** The adapters held the whole site's estimated power against one hall's.

**Fix.** Status gives `estimated_mw` for each hall, and the adapters use that.

**Test.** The last test in `tests/adapters/dsx/test_adapter.py`.

**Cost.** None.
