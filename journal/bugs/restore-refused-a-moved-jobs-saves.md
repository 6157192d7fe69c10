# After a restore, every save of a moved job was refused

**Found by** a model tester, on real daemons.

**How it showed.** A job that counts its progress afresh at each start had been moved since the backup. Each save was then "behind its last checkpoint".

**Cause.** A found checkpoint was logged as the adopted instance's own, though that had only begun with it.

**Fix.** The instance says in the roll call what it began with. To take every found checkpoint for an earlier instance's would have let a save that really is behind pass.
It also says whether its job had failed its rehearsal, which a restore forgot in the same way.

**Cost.** None. A log that is restored in format 5 has room for neither.

**Test.** `tests/control/jobs/test_restored_promises.py::test_a_found_checkpoint_is_an_instances_own_only_if_it_did_not_begin_with_it`, and `test_a_restore_learns_from_a_rank_that_its_job_failed_its_rehearsal` in `test_what_ranks_report.py`.
