# A probe outwaited its own results

**Found by** a test on real processes, whose reserve was refused once.

**How it showed.** On crowded cores, 3 of 26 small sites were steady with a server type untimed. They then offered only that type's caps for ten minutes.

**Cause.** A probe throttles six servers, and waits up to 9 s for all six results. An agent tells its result for 5 s, and has it after 2.5 s if its job does not dip. So if one agent had none, the other five were gone when the probe ended.

**Why agents had none.** The first guess was that crowded cores made their first readings late. It was wrong: with three sites on one core, every agent that began a timing finished it. A log in each agent showed that they had never begun, because they were not steady:

| the agent | why the leader chose it |
| --- | --- |
| had its cap raised 0.2 s before | The raise, from the timing of its cap, was ordered in the round that chose it, and a round's view lacks that round's orders. |
| had ended a save under 1.5 s before | The leader asked only whether the job was running now. |
| had been told to save | That order came later in the same round. |

A site whose ramp limit is low hid the first cause, since the raise was still waiting. The simulator has all three, but no test had counted results against servers.

**Fix.** The leader keeps each probed server's result until the probe ends. It takes only servers whose orders, by its live table, and whose phases have stood for 2.8 s. Their routine saves wait. An earlier fix, which ended only the last prompt try 2 s after its first result, is gone.

**Test.** `tests/control/metering/test_throttles.py`: one server of a probe tells nothing, and every server of a probe gives a result. The second failed on 8 seeds of 8.
