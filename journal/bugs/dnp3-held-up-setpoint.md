# A held-up DNP3 setpoint undid the standby's

**Found by.** a model tester, on real daemons

**How it showed.** The main master's 90 kW was held up, and it hung up. The standby's 60 kW got `SUCCESS`. The 90 kW then arrived and stayed, and the verdict was `kept`.

**Cause.** A setpoint closed only the connections that were older than its own. That is right for one master, whose abandoned connections are always older. With two, the order of connecting says nothing.

**Fix.** A setpoint closes every other connection. One whose own master has already hung up spares the newer ones: otherwise a frozen adapter that wakes to an abandoned setpoint and its successor would cut off the successor.

**Test.** `test_nor_does_one_that_was_held_up_on_a_newer_connection` in `tests/adapters/dnp3/test_outstation.py`. The test after it guards the exception.

**Cost.** A master that only polls must connect again after each setpoint of another's.
