# An unmodified program keeps two checkpoints

We cannot judge an unmodified program's files. When its resume fails, either the command has a typo,
and the newest checkpoint must be kept, or the files are torn, and the one before is all that is left.
One generation cannot serve both. So the log keeps the manifest that each checkpoint replaced, until a
third is acknowledged. Only `job restart --previous` goes back, since doing so unasked would put a job
behind its last acknowledged checkpoint. Torn files that still load are not caught.

**The previous checkpoint is a guest on the disks.** An earlier attempt set room aside for it, and
testers showed a checkpoint that was larger than declared failing for lack of that room. Only a store
knows the true size in time, so the store deletes previous checkpoints when a new copy needs their
space. It reports them as free, so offers and admission are as they were. The cost is that such a job
has twice as much on disk while there is room, and may have no previous checkpoint when there is not.

**So the log's word is not enough to go back.** A job that went back to deleted shards would wait for
ever. The request first claims them: each store stops treating them as spare and lists them, and the
request is answered "unavailable" until the lists are in. Clients repeat it by themselves.

**Going back swaps the two manifests,** and deletes neither. A store follows the highest number that it
has heard of, with the previous one that came with it, so a late message still deletes nothing. That a
copy is spare is the one fact that can stop being true, and a store takes it only from its newest message.

`tests/control/jobs/test_generations.py` and `test_a_previous_checkpoint_gives_way_to_a_new_one` show these.
