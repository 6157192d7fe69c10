# One job's declared size stopped every other job's restores and checkpoints

**Found by** a model tester. A user declared 500 TB for a checkpoint of 60 bytes, moved the job and cancelled it. No crashed job was then placed for 2,500 s.
A job that declared 20 TB and never answered its order kept all routine checkpoints waiting.

**Cause.** Both queues charged the storage for the declared size, and nothing gave the time back.

**Fix.** A restore's time is taken back once its servers have fetched it, or are gone. A save keeps others waiting for a minute at most.
A tester of that fix saw that truly long saves would then pile up, one more each minute. So only two such go at once.

**Cost.** After its first minute, a truly large save shares the storage with routine ones. Promised parking still has it alone.

**Left.** Two such jobs still hold up the saves of other very large jobs. Admission still allows for the declared size in the time that a site takes to come back. That errs towards refusing.

**Test.** `tests/control/jobs/test_declared_sizes.py`.
