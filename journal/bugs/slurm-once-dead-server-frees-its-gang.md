# A server that had been declared dead kept its Slurm gangs from being frozen

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** The server was back, and Slurm used it. Each registration on it ended at once: 20 kW against 16.

**Cause.** `declare-dead` ended any job on the server, even another scheduler's on a server that reports.

**Fix.** It no longer does while the server reports.

**Test.** `test_a_server_that_was_declared_dead_and_is_back_ends_no_job`.

**Cost.** None measured.
