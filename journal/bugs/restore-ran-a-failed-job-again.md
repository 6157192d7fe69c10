# A restore ran a job again that had failed for good

**Found by.** An independent model tester of restores.

**How it showed.** A job that had passed its time limit after the backup was started again.

**Cause.** Its kept checkpoint looked like that of a job which waits for servers.

**Fix.** The [witnesses](../papers.md#witnesses) also remember that a job has finished, and how often it was restarted, which orders a
failure and a restart in one term.

**Test.** `test_a_job_that_had_failed_for_good_waits_for_an_operator` in `tests/control/jobs/test_witnesses.py`.

**Cost.** Why it had failed is lost with the log, and one that was only taken to be done reads `failed`.
