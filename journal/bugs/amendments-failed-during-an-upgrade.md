# Amendments failed during an upgrade from 0.2.0

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** Every `event amend` got 400 from a controller of 0.2.0. With format 2 in use, `may_end` was dropped and the amendment got
409.

**Cause.** The client wrote fields at their defaults. The default of `may_end` is the new behaviour, not the old.

**Fix.** The client leaves defaults out of every request. In format 2 an amendment may always end its event, as in 0.2.0.

**Test.** `tests/formats/test_older_readers.py`.

**Cost.** None measured.

**Tried.** `site apply` still names its attempt, which 0.2.0 refuses. Leaving that out would let a late copy act at a controller of 0.3.0,
which is worse than a clear error. It was [fixed later](site-apply-refused-by-0-2-0.md).
