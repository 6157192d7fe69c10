# `--count 0` left items out, and gave others twice

**Found by.** An independent model tester of the clients.

**How it showed.** Five listings of a moving queue each left out about ten jobs that were queued throughout.

**Cause.** Pages were read by offset.

**Fix.** Pages overlap, a page that shares no item with the earlier ones is read again from further back, and items are kept by id. A cursor
would have needed a new field in five requests, which an older format drops.

**Test.** `tests/client/test_paging.py`.

**Cost.** None measured.
