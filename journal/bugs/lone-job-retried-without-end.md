# A failing job with one free server was retried without end

**Found by.** an independent model tester, from a remark in the journal

**How it showed.** After five starts in 80 s it was still queued, and would have been for as long as the other servers stayed busy.

**Cause.** A quick failure on a server that was already tried never counted while the site had others.

**Fix.** Ten failures with no checkpoint between are final, which takes about 25 minutes.

**Test.** `test_a_job_that_keeps_failing_on_the_only_free_server_is_given_up_in_the_end` in `tests/control/jobs/test_failures.py`.

**Cost.** A sound job whose only free server is bad for that long is given up too. It keeps its checkpoint.

**Tried.** The tester's script wants an end within 90 s. A bad server and a bad job look the same from one place, so that would give up
sound jobs as quickly. It was not done.
