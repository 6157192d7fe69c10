# A worker with no verdict went on from the older checkpoint

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** An agent died just after it had reported step 78, which was acknowledged. A restarted worker waited for 10 minutes, and was given step 22.

**Cause.** The wait for the verdict ended by returning, as if the answer had been no.

**Fix.** It raises. So does a worker whose orders are lost while its last save is undecided.

**Test.** `test_a_worker_that_gets_no_verdict_on_the_last_save_does_not_go_on` in `tests/runner/test_whole_saves.py`.

**Cost.** The job does no work until its agent is back, or its server is declared dead.
