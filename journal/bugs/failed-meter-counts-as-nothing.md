# A failed meter counted as 0 W

**Found by.** An independent model tester of the servers.

**How it showed.** With other load on that server, a limit of 4,000 W was accepted, 4,647 W was drawn, and the verdict was `kept`.

**Cause.** The agent went on reporting its last reading, 0 at first, and the leader heeded the flag only beside a job.

**Fix.** [Failing safe](../failing-safe.md): an agent with no reading reports 0 beside the flag, which tells no meter from no cap with no
new field. Such a server counts at its peak. Calling it occupied was rejected, since a site with no devices could then place no job.

**Test.** `tests/control/jobs/test_switch_faults.py`, `test_an_empty_server_with_no_reading_may_draw_anything`.

**Cost.** Status marks such a server's draw as estimated. Its peak also [went into baselines](meter-outage-inflates-the-baseline.md).
