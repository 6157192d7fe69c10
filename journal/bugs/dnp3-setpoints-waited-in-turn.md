# Three DNP3 setpoints took nine seconds

**Found by.** a model tester, on real daemons

**How it showed.** With no quorum, one request for three halls was answered after 9 s, where the manual says 3.

**Cause.** Each setpoint waited for the cluster before the next was sent.

**Fix.** All are sent, and then all are waited for. Two for one standing limit still go in order.

**Test.** `test_the_setpoints_of_one_request_wait_for_the_cluster_together` in `tests/adapters/dnp3/test_outstation.py`.

**Cost.** None.
