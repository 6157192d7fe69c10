# One `job checkpoint` made two, and failed a whole run of CI

**Found by** CI, where `test_a_site_of_an_early_release_loses_nothing[0.4.0]` failed once. That run's traceback was not kept. Of 32 repeats on crowded cores, one failed because the job's checkpoint was number 2, at step 32, where the test had read number 1, at step 28. (One other had no leader, under a load of 150.) That CI's failure was the same is inferred from its 55 s.

**Cause.** The leader marked the job in memory, and also logged the request. If a round fell between the two, the save began without the request in its count. The logged request then stayed open, and made a second save. Every release since 0.4.0 does so.

**Fix.** The job is marked only once the request is in the log. A save begins one commit later at most.

The test of upgrades runs the old releases, which cannot be mended. It now reads the checkpoint just before it stops them, and also accepts the very next number with more progress. The job must resume from whichever that is.

CI's summary now repeats the failing lines of each test, since only its end may be kept.

**Test.** `tests/control/jobs/test_checkpoint_turns.py::test_one_request_makes_one_checkpoint_however_slow_the_log_is`. A first try moved the request across the leader's rounds with quick disks, and never hit the gap in 40 requests.
