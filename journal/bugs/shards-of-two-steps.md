# A restarted gang's checkpoint had shards of two steps

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** Rank 1 died after its `save`, while rank 0 still wrote. The gang stood still for 10 minutes. Then shards of steps 78 and 21 were acknowledged
together.

**Cause.** Rank 1's successor took the standing order for new. Rank 0's waited for a verdict, gave up, and went on.

**Fix.** That of [the torn save](torn-save-in-the-next-checkpoint.md): rank 1's successor finds the folder, and fails the attempt before it meets anyone. So the
leader ends it, and rank 0 gets its verdict in seconds.

**Test.** `test_a_rank_that_dies_after_its_save_gives_no_shard_of_another_step` in `tests/runner/test_whole_saves.py`.

**Cost.** None.

**Weighed and dropped.** To have the leader refuse ranks with unequal progress. See [whole saves](../whole-saves.md).
