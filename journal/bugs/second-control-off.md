# A second `control off` lost a server's own limit

- **Found by:** a model tester, on real daemons.
- **How it showed:** BMCs with limits of 6 kW were left at 8 kW.
- **Cause:** An agent recorded the limits once in its life, and the first `control off` deleted the record.
- **Fix:** Restoring the limits makes the next cap record them again.
- **Test:** `tests/devices/test_release.py`: `test_the_owners_limits_come_back_each_time_that_one_agent_lets_go`.
- **Cost:** None.
