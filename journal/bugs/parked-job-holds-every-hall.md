# A job that was parked in one hall held the baselines of all

**Found by.** An independent model tester of the core.

**How it showed.** A hall whose own event was over kept its old baseline for up to 20 minutes. A drop there delivered 4.4 of 7 kW, and read `kept`.

**Cause.** A hall is not back while its jobs are parked, and the count of parked jobs was the site's.

**Fix.** A parked job holds only the hall that it left.

**Test.** `test_a_job_that_is_parked_in_one_hall_does_not_hold_anothers_baseline`, in `tests/control/metering/test_turnover.py`.

**Cost.** None.
