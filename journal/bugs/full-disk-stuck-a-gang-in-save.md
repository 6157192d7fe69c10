# One full disk left a gang stuck in `save`

**Found by.** A model's reading of the manual's stated limits.

**How it showed.** One rank's `save` raised before a collective. The gang stood still for 10 minutes, and went back to its last checkpoint.

**Cause.** `save` was called on every rank, even where it was bound to fail.

**Fix.** The ranks meet once more first. Unless each has its folder, and room for a shard as large as its last, the checkpoint fails and nobody calls `save`. A
`save` that raises before its collective for any other reason still costs the 10 minutes, since no library can call the others back out of it.

**Test.** `test_no_rank_calls_save_unless_every_one_is_ready_for_it` in `tests/runner/test_whole_saves.py`.

**Cost.** One more exchange with rank 0 in each save. A gang whose next shard would fit, though its last would not, is refused.
