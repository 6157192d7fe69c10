# An independent rank that was done ran again when another failed

**Found** by a model tester, on real daemons. The rank had been done for 20 s, and wrote its result twice.

**Cause.** Only a checkpoint records that a rank is done, and the next was 30 minutes away.

**Fix.** Such a rank asks for a checkpoint until one is acknowledged. A rank that fails meanwhile stays for it. It needs format 6.

**Cost.** The other ranks are stopped and resumed once more, at most once a minute. A server that is lost before that checkpoint still takes the rank back.

**Test.** The last two of `tests/runner/test_costs_of_orders.py`, and `tests/control/jobs/test_what_ranks_report.py`.
