# A probe went on with a server's next job

**Found by.** A model tester, by reading, and then in the simulator and on real daemons.

**How it showed.** A probed job ended. The next job of wattlease's own waited about 9 s for its launch, and the probe's other jobs stayed throttled for as long. In the simulator, another scheduler's next job was throttled, though no probe had chosen it.

**Cause.** A probe named servers, and not instances. The new job gave no timing, so the probe ran to its end.

**Fix.** A server leaves a probe of either kind as soon as its instance changes. To wait for the next job was too late: the old order still stood, and its agent obeyed it at the adoption.

**Test.** `tests/control/metering/test_next_job_in_a_probe.py`.
