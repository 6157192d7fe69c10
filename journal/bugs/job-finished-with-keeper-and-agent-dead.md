# A job finished unseen, and was run again

**Found** by a model's reading of the fix for a killed keeper. Only the agent ended such a rank. With the agent dead too, the program finished, its exit code was lost, and it was started again.

**Fix.** Each keeper has a deputy: a shell that reads the keeper's output. If that ends with no line, the shell becomes a Python process that kills the rank. Whatever kills the keeper by its name misses a shell.

**What failed.** The first version had no process. The job held a pipe with `O_ASYNC` and `F_SETSIG`, so that the kernel killed its process group when the keeper died.
But `timeout`, `mpirun` and `torchrun` put their programs in groups of their own, and every job would have inherited a stray file. It was dropped before it was run.

**Cost.** One idle shell for each rank. A program that ends in the moment that the deputy takes to start, or whose deputy is killed as well, can still run again.

**Test.** `test_a_job_cannot_finish_unseen_while_its_keeper_and_its_agent_are_dead`. The tests in which an agent finds a dead keeper's orphans now kill the deputy first.
