# After a restore, the file that was last in force was refused

**Found by** a model tester, on real daemons. A job had ended since the backup, and its workload had been dropped. The roll call waited for `site apply`, which would not strand that job. Meanwhile every event was refused.

**Cause.** Jobs that had ended were written off only as the roll call's last step, after the inventory was right.

**Fix.** They are written off as soon as every server and store is accounted for, even if the site's figures are outdated.

**Left open.** If the restored inventory also lacks servers, such a job must still be cancelled by hand. The refusal names it.

**Test.** `tests/control/jobs/test_restored_promises.py::test_the_file_that_was_in_force_is_accepted_though_an_ended_job_had_another_workload`.
