# An event that was put off was charged for the wait

**Found by.** An independent model tester of the core.

**How it showed.** An event shed for 14 s, and each job's `lost_s` was 75.

**Cause.** A trace that had points and was not being recorded was taken for an earlier leader's, and the time since its last costs was charged at the present speeds.

**Fix.** Only time from before this leader took over is made up for, and none from before an amendment put the event off.

**Test.** `tests/control/metering/test_costs_of_put_off_events.py`.

**Cost.** None.
