# After an upgrade no throttle was tried, and a booking was missed

**Found by.** A model tester, on real daemons and real jobs.

**How it showed.** 0.6.0 accepted an event, `check --backup` exited 0, and the upgraded site stayed over the limit though every throttle worked.

**Cause.** A job that began under 0.6.0 has no CPU cgroup, so it reported `STOPS` and was never tried. The check took every throttle to be tried in the end.

**Fix.** Such a job may be tried by slices, as 0.6.0 stopped it to measure it. A `step` job is left out, since it was never stopped so. The check now counts only the caps of a type that has no job on which a new leader would try the throttle. It does not count on the old jobs, which may end before the upgrade.

**Test.** `test_a_job_that_an_earlier_release_paused_is_adopted_and_throttled`, and `test_a_throttle_that_no_leader_would_try_keeps_no_booking`.

**Left.** A backup does not show whether a server's kernel and scheduler give quotas. For that the check only gives advice, and exits 0.
