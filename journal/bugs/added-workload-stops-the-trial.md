# A job of an added workload stopped `wattlease up`

**Found by.** An independent model tester of the clients.

**How it showed.** "the plant has stopped: KeyError".

**Cause.** The simulated plant knew only its scenario's workloads.

**Fix.** Such a job draws halfway between its server's lowest cap and its peak. The plant is not told the declared profile.

**Test.** `tests/lab/plant/test_jobs.py`, `test_a_job_of_a_workload_that_was_added_later_runs`.

**Cost.** None measured.
