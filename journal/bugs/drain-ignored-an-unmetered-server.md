# A drain never moved the job off a server whose meter had failed

**Found by.** An independent model tester of jobs.

**How it showed.** The job stayed, though `job move` worked.

**Cause.** Drains shared the test for parking, which needs a reading.

**Fix.** A drain needs only that every rank is heard.

**Test.** `test_a_drain_moves_the_job_off_a_server_whose_meter_has_failed` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** None measured.
