# A dead webhook on one Job stopped the loans to all others

**Found by.** a model tester, on real daemons

**How it showed.** Another Job stayed sliced with no loan, and Kubernetes killed it in the event.

**Cause.** An answer of 500 ended the pass, at the same Job each time. Registering and granting were skipped with it.

**Fix.** A failure, or a timeout, only ends that pass's loans, and its Job goes last in the next. A Job whose loans fail for half of its overtime is thawed.

Not chosen: going on to the next Job at once. With a webhook that hangs, 200 tries of 5 s would cost the adapter its seat.

**Test.** `test_one_jobs_failing_loans_hold_up_no_other_and_it_is_thawed_in_time` in `tests/adapters/kubernetes/test_deadlines.py`.

**Cost.** Thawing that Job can miss an event, as a refused loan already could. That stays a known issue.
