# A busy BMC got a limit that could cut its power

**Found by.** a model tester, on real daemons

**How it showed.** A BMC whose `LimitException` was `HardPowerOff` answered 503 for 2 s. The agent then set the same limit through `EnvironmentMetrics`, which does not show that setting, and went on doing so.

**Cause.** Any HTTP error meant "this place does not serve, try the next".

**Fix.** A 429 or 5xx on a read says nothing of the resource, so it is an error to retry, and no reason to use another place. 501 still means that it is not there. A tester then got the same from a restarting BMC's 404, so an exception that has been seen is now remembered for every place. A 404 at the agent's very first look still hides it.

**Test.** `test_a_busy_bmc_that_would_cut_the_power_gets_no_limit_by_another_place` in `tests/devices/test_redfish_layouts.py`.

**Cost.** A BMC that links to `Power` and always answers 500 for it gets no limit.
