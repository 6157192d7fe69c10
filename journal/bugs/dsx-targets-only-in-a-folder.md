# DSX's scheduled targets were only in the adapter's folder

**Found by.** a model's reading of the manual

**How it showed.** A target that the adapter had acknowledged did not start while the adapter was dead. If the folder was lost, the targets to come were lost, and the limit in force never ended.

**Cause.** The log had only the present limit, and the broker was acknowledged before even that was committed.

**Fix.** [The targets are logged as a plan](../planned-limits.md), and nothing is acknowledged before that.

**Test.** `tests/adapters/dsx/test_lasting_orders.py`, `tests/control/events/test_planned_limits.py`, and the last tests in `tests/adapters/dsx/test_broker.py` and `tests/adapters/test_grid_protocols.py`.

**Cost.** One more entry for each change to a schedule. A dead adapter's targets still do not end, which is deliberate.
