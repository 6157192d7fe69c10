# A frozen BMC reading was believed

**Found by.** An independent model tester of the servers.

**How it showed.** It stayed at 301 W while a job of 1,400 W started. The event ran 14% over, and read `kept`.

**Cause.** Only its range was checked.

**Fix.** [Failing safe](../failing-safe.md): a reading that should have moved, at a start or a raise, and is the same to the bit, is no
reading. One that freezes under a running job is [left to the leader](reading-freezes-under-a-running-job.md).

**Test.** `tests/agent/test_device_faults.py`, `test_a_reading_that_should_have_moved_and_did_not_is_no_reading`.

**Cost.** A job that sleeps at its start, on a meter with no noise, offers nothing until its draw changes.
