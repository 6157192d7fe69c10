# The leader lost sight of Slurm's granted starts

**Found by.** A model's reading of the journal and the code.

**How it showed.** In the simulator, three ways. The at-risk alarm stayed off for a booking that a granted start and other load together
would sink. A grant stopped counting after 5 s, though its job had 10 s to start. A new leader granted a whole backlog at once just after an
event.

**Cause.** The alarm left out all grants, to avoid counting a job twice. The two times were separate constants. The end of the last event
was only in the old leader's memory.

**Fix.** For the alarm, a grant is reduced by the servers that have got new load since. Admission still counts it whole, for `GRANT_LIFE_S`
and 2 s. A new leader reads the last event's end from the ledger.

**Test.** In `tests/control/jobs/test_other_scheduler.py`.

**Cost.** A started job is counted twice by admission for up to 12 s, where it was 5.
