# A leader whose rounds ran late served no read

**Found by.** The browser test of a live site, on starved cores, and an independent model tester who traced it.

**How it showed.** After a cancel the leader answered nothing for 10 s, while it kept up its heartbeats. CI refused a release for it.

**Cause.** Only events could go before a round that was due, and when rounds leave no gap one always is. The rig also ran 192 agents and
guards at the controllers' priority, though controllers have machines of their own.

**Fix.** Another lane gets one step once requests have waited 0.4 s. The test and its rig are unchanged.

**Test.** `tests/control/requests/test_late_rounds.py`.

**Cost.** A late round can be one request later.

**Tried.** Lowering agents' and guards' priority in the rig. A second reader judged that an easing of the test, and it was taken back.
