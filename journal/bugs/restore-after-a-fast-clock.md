# The remedy for a restore with a fast clock deleted that history's checkpoints

**Found by.** a model tester, on real daemons

**How it showed.** A restore ran with a clock two hours fast. A second, made as the manual says, found none of the checkpoints since, and the job failed.

**Cause.** It raised only the history's name. Checkpoints are numbered by term, and the new term was lower, so they did not count as the replaced history's.

**Fix.** If the replaced history's name lies in the future, every counter jumps from that time, plus the backup's age, which bounds how long that history ran.

The first try measured that lead from the calendar alone. A tester showed that each later override then doubled it, since the log's own counters had it already. It now counts from the backup's own name too.

**Test.** The checks of `slow_clock` in `tests/raft/test_commands.py`.

**Cost.** None.
