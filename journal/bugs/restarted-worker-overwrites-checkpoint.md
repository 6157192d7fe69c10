# A restarted worker began from nothing, and replaced the checkpoint

**Found by.** an independent model tester of jobs

**How it showed.** Under `torchrun --max-restarts`, a checkpoint of 8.82 s of work became one of 3.12 s.

**Cause.** `restore_folder` was fixed when the rank started.

**Fix.** The agent keeps the last acknowledged checkpoint, and a new `Job` is given it, after the verdict on any that is being stored. Ranks
compare what they got. For older copies of the library, the agent refuses a save that is behind.

**Test.** `tests/runner/test_restarted_workers.py`.

**Cost.** One more copy of the checkpoint on the server's disk, while twice its size is free.

**Tried.** An earlier attempt refused a second `Job()` in one process, or left by `os._exit`. Both broke programs that retry.
