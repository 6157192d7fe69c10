# Servers with different numbers of processes hung the gang

**Found by.** an independent model tester of the stores

**How it showed.** No step was taken, and the job read `running`.

**Cause.** Each server worked out the gang's size from its own count.

**Fix.** A guest greets rank 0 with its count and its round. Rank 0 raises if they do not fit.

**Test.** `test_servers_with_different_numbers_of_processes_end_the_job` in `tests/runner/test_restarted_workers.py`.

**Cost.** None measured.
