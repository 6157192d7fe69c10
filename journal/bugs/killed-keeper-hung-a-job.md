# A job whose keeper was killed hung, or finished twice

**Found** by a model tester, on real daemons. One program blocked after 64 KiB of output and read `running`. A quiet one finished, was taken to have failed, and finished again.

**Cause.** A lost keeper was noticed only once every process had ended.

**Fix.** The agent ends a rank as soon as its keeper is gone, and reports 255 once no process is left. That holds for jobs of every kind.
A second keeper, which would let the job run on, was weighed and not built: whatever kills one by its name kills both.

**Cost.** The job goes back to its last checkpoint, as the manual always said. If its agent is dead too, and the program finishes before that is back, it is still run again.

**Test.** `test_a_killed_keeper_is_no_proof_that_the_job_is_gone`.
