# A job that outgrew its cap in an event was killed at its time limit

**Found by.** An independent model tester of the core.

**How it showed.** Under a limit at twice what the site could draw, a job that had been watched at 5 kW came to want 7. It was held at 5 kW,
and failed with "it ran past its time limit".

**Cause.** Every limit caps a job at its known peak. For a job that had been measured, that cap counted as holding nothing back, and a
capped job's want cannot be measured again.

**Fix.** No job's past excuses a cap. One under the server's peak counts as harmless only while the job draws clearly less. The schedule
already took every earlier window for time that a job is given back.

**Test.** `test_a_job_that_outgrows_its_known_peak_under_a_limit_is_given_that_time` in `tests/control/jobs/test_time_limits.py`.

**Cost.** A steady job draws its peak, so its time limit now stands still through any event, however slight. Such a job is still held at its
old peak until the event ends, and its loss is not in the report.
