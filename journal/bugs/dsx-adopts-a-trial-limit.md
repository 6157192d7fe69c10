# The DSX adapter took a program's trial limit for the grid's

**Found by.** a model tester, on real daemons

**How it showed.** After a trial limit was lifted, the grid got a critical alert for it, and the grid's first message cut the site from 96 to 59 kW.

**Cause.** A limit in the cluster that the adapter has no record of means that its file was lost. That can only show at the first reading, but it was also assumed at any reading before the first message.

**Fix.** Only the first reading adopts.

**Test.** `test_a_programs_limit_before_the_first_message_is_no_target` in `tests/adapters/dsx/test_adapter.py`.

**Cost.** None.
