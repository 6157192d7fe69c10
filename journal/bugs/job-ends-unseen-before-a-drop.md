# A drop read `kept` though a job in its baseline had ended unseen

**Found by.** an independent tester of events

**How it showed.** A job ended on one silent server of twenty, and a drop began. When the server was heard again, the leader gave its watts to other jobs. The drop was short by 3% of the load, and read `kept`.

**Cause.** A silent server is taken to go on with its job. That guess is in both the baseline and the window, so it is harmless until it is withdrawn from only one.

**Fix.** The log has the jobs that were silent at the start. If they turn out to have ended, the leader aims lower by as much. Nobody knows whether they ended before the start, so the verdict is `unknown`. The stated baseline is still too high, which only a site meter can mend.

**Test.** `test_a_job_that_ended_unseen_is_made_up_for_and_leaves_the_verdict_open` and the two after it, in `tests/control/metering/test_load_at_start.py`.

**Cost.** A drop is `unknown`, and deeper than it may need to be, if its silent jobs ended just after its start. To shed for the worst from the start would have cost every event with silent servers their whole draw.
