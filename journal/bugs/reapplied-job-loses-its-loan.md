# `kubectl apply` took back a Job's lent time

**Found by.** a model tester, on real daemons

**How it showed.** An unchanged manifest put the deadline back from 405 to 45 s. The Job stayed sliced, and was killed.

**Cause.** The adapter believed its annotations, which outlive an apply, and never compared them with the deadline.

**Fix.** It notes the deadline that it set, and lends the total again on top of any other. That alone is too slow once the Job is older than its own deadline, since Kubernetes then kills it at once. So an admission policy adds the loan within the owner's own request.

**Test.** `test_a_loan_that_is_taken_back_is_made_again_once` in `tests/adapters/kubernetes/test_deadlines.py`. The policy's is `test_a_job_keeps_its_loan_when_its_manifest_is_applied_again` in `tests/adapters/kubernetes/inside_control_plane.py`, on a real API server.

**Cost.** An owner can no longer end a Job by setting its deadline to 1 s. One who adds to the raised deadline by hand gets the loan twice.
