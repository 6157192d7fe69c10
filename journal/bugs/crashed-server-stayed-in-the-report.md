# A crashed server stayed in the report for 3 s

**Found by** a model tester's check of reports against the true power.

**How it showed.** A 30 s event on 7 servers claimed 7 to 11% too little energy.

**Cause.** A server counts at its last draw until it is found silent and its switch reads off. No sample was ever corrected.

**Fix.** `metering/crashes.py` takes it out of the seconds, the racks' samples and the baseline's spans, from half a renewal after its last report. A logged second cannot be changed, so a trace holds back its newest seconds while a server is overdue, for up to 4 s. A verdict never waits for that. Followers take the corrected seconds.

**Result.** At four moments of the crash, the error is 0.2, 1.3, 0.6 and 0.2 s of one server's draw. It was over 1.5 s at each.

**Cost.** A miss can show up to 4 s later while its window is open.

**Test.** `tests/control/metering/test_energy_after_a_crash.py`.
