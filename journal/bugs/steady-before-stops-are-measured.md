# Status read `steady` before new jobs' stops were measured

**Found by.** CI, by [a test whose event was refused](event-sent-before-stops-were-measured.md)

**How it showed.** `steady` was true for a job's first second, so an event that waited for it was refused.

**Cause.** The leader looks for jobs to measure once a second, and logs what it found as seldom. In both gaps nothing was paused.

**Fix.** A job that nothing stands for keeps `steady` false until the leader has looked at it, and while samples are on their way to the log.

**Test.** `tests/control/metering/test_steady.py`.

**Cost.** `steady` comes up to a second later.
