# A drain stopped a job without end while the stores were full

**Found by.** An independent model tester of jobs.

**How it showed.** An unmodified program was stopped 36 times in 150 s, and took almost no steps.

**Cause.** A leaving job was told to save with no two stores to take it, and the drain never backed off.

**Fix.** No save is ordered until two machines' stores have room. A drain leaves a job whose saves fail until a routine one, tried ever less
often, has worked.

**Test.** `test_no_job_is_stopped_for_a_save_that_the_stores_cannot_take` and `test_a_drain_is_not_begun_again_until_its_job_can_save` in
`tests/control/jobs/test_troubled_saves.py`.

**Cost.** Such a drain can go on up to a minute after its cause has gone.
