# Unbroken saves kept a large gang's last rank paused

**Found by.** An independent model tester of the leader, as a lead

**How it showed.** The last rank waited 7 s on real daemons. In the simulator, beside eight jobs that save all the time, it waited for as
long as their saves overlapped.

**Cause.** That rank is charged for the whole gang. A rise that is over the budget goes only while no save holds room, and overdue saves
were let in whatever waited.

**Fix.** While a raise waits for nothing but saves, none begins. That does not apply beside a save that has taken over a minute, since
waiting for it would only stop all checkpoints too.

**Test.** `test_unbroken_saves_do_not_keep_a_large_gang_from_coming_back` in `tests/control/power/test_ramp.py`.

**Cost.** A checkpoint can begin up to a minute later.
