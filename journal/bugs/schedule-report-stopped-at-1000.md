# A schedule's report stopped at 1,000 intervals

**Found by** a model tester, on real daemons.

**How it showed.** After 1,010 intervals under one id, the report lacked the first that ran, and its counts and energy left them out with no warning.

**Cause.** The report was made from one answer, which is cut so that it cannot hold the leader up.

**Fix.** The answer counts what it left out in `earlier`, and the request takes `before`. The command and the page's download read on until they have all.

**Cost.** One request for each 1,000 intervals.

**Test.** `test_a_report_has_the_intervals_that_one_answer_leaves_out`, in `tests/control/events/test_schedules.py`. The tester's script passes.
