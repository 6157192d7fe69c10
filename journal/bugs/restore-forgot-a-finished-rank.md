# After a restore, a finished rank ran again

**Found by** a model tester, on real daemons.

**How it showed.** A rank finished while another's server was lost, so only the log knew. The job restarted, the log was restored from before that, and the next move ran the rank again.

**Cause.** A rank that is started as finished keeps its old files, and never says so again.

**Fix.** It says so in the roll call, and the adopted job keeps that. The first form replaced the log's list, and a tester showed that this lost a finished rank whose server was gone. The two are now joined.

**Cost.** None. If the job is not running at the restore, no server can say so, and the rank still runs again.

**Test.** `tests/control/jobs/test_what_ranks_report.py::test_a_restore_learns_from_a_rank_that_it_was_started_as_finished`.
