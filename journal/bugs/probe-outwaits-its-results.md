# A probe outwaited its own results

**Found by** a test on real processes, whose reserve was refused once.

**How it showed.** On crowded cores, 3 of 26 small sites were steady with a server type untimed. They then offered only that type's caps for ten minutes.

**Cause.** A probe throttles six servers, and waits up to 9 s for all six results. An agent tells its result for 5 s, and has it after 2.5 s if its job does not dip. So if one agent had none, the other five were gone when the probe ended. Three such tries use up the prompt ones.

**Fix.** The last prompt try ends 2 s after its first result, and takes what there is. The earlier tries still wait for a full set, and so lose 9 s each. Why an agent has no result in about half of these probes is not traced.

**Test.** `tests/control/metering/test_throttles.py`, with one server of every probe silent.
