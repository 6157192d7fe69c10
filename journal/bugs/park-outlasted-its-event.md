# A park outlasted its event while another was booked

**Found by.** The work on [a release that was not taken](../release-not-taken.md), from which the fix is carried over.

**How it showed.** An event was cancelled, and a failover cut short the save of a job that it was parking. With any other event booked, even
for the next day, the job was stopped and saved again for nothing.

**Cause.** The leader went on with a park for as long as it had any commitment at all.

**Fix.** It goes on only if an event that acts on the job's hall, or keeps that hall down, needs it.

**Test.** `tests/control/jobs/test_late_parking.py`.

**Cost.** None measured.
