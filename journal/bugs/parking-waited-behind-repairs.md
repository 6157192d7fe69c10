# Promised parking waited behind repairs

**Found by.** The work on [a release that was not taken](../release-not-taken.md), from which the fix is carried over.

**How it showed.** In a simulated run, a deadline of 108 s was met after 129 s.

**Cause.** Repairs give way once parking has begun, but a fetch cannot be called back, and four of 13 s each were queued on one slow store.

**Fix.** Beyond its first fetch, a store is given only what it can take in 5 s. The schedule's spare time covers one fetch, unless a single
copy takes over 30 s. The schedule still does not count repairs.

**Test.** `test_a_slow_store_is_given_one_large_repair_at_a_time`, in `tests/control/copies/test_faults.py`. It shows the queue; the missed
deadline was not reproduced on this release.

**Cost.** Not measured. A store whose copies take over 1.25 s each has fewer than four under way.
