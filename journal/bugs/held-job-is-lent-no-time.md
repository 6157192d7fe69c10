# A Job whose pod was held was lent no time

**Found by.** a model tester, on real daemons

**How it showed.** It failed with `DeadlineExceeded` without ever starting.

**Cause.** Waiting was lent only to gated pods. One that existed before the gate closed is held in another way.

**Fix.** Every pod that needs only a grant counts.

**Test.** `test_a_job_whose_pod_is_held_is_lent_the_wait` in `tests/adapters/kubernetes/test_deadlines.py`.

**Cost.** None.
