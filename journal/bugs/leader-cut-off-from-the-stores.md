# A leader that was cut off from the stores led on, and took no checkpoint

**Found by.** Reading the rule for lost relays.

**How it showed.** No job checkpointed for as long as the fault lasted, though both followers reached every store.

**Cause.** Only the loss of relays made a leader resign.

**Fix.** After 15 s it tells its followers, which then probe the stores. It resigns if one of them reaches enough for a checkpoint.

**Test.** `test_checkpoints_go_on_when_the_leader_alone_is_cut_off_from_the_stores` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** One failover, at most every 5 minutes for each controller.

**Tried.** Not built: resigning unasked, as for relays. Jobs run well without stores, so dead stores must not cause one election after
another.
