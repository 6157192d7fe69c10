# One hung fsync held moves, and sank an event

**Found by.** An independent model tester of the stores.

**How it showed.** A gang stood still for over 8 minutes, and an event that rested on parking drew four times its target.

**Cause.** The store sent keep-alives for as long as its fsync lasted, and the agent waited for ever.

**Fix.** When a receipt is late the agent sends the shard to the next store as well, and takes the first two receipts. The store reports a
write that has lasted 3 s, which makes it the last choice. It drops a draft whose client has left.

**Test.** `test_a_store_whose_fsync_hangs_is_passed_over_and_says_so` and `test_stores_that_are_all_slow_still_take_a_shard` in
`tests/shards/test_disk_faults.py`.

**Cost.** A third write when one store lags, and then perhaps both copies in one hall. The move in the tester's case stood still for 8 s.

**Tried.** An earlier attempt gave a store up after 15 s. Testers showed that healthy stores with a slower fsync could then take no
checkpoint at all. So lateness now adds a store, and never removes one.
