# A job's wait to start counted as proof against a server

**Found by.** An independent model tester of the clients.

**How it showed.** A job that could never start was held in `starting` by an event. Two of eight healthy servers were marked faulty: it
"failed here, and then ran elsewhere".

**Cause.** Ten seconds of running elsewhere are the proof, and they were counted from the job's placing. After a long wait, one moment of
running was enough.

**Fix.** They count from when the leader first sees every rank at work.

**Test.** `test_the_time_that_a_job_waits_to_start_elsewhere_is_no_proof_against_a_server`, in `tests/control/jobs/test_failures.py`. There
the wait is for a restore.

**Cost.** A bad server is blamed later, by the time that the job takes to start.
