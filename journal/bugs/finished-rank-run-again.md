# A rank that finished as its gang was told did its work again

**Found by.** an independent model tester of jobs

**How it showed.** An empty shard was acknowledged, 100 steps were taken again, and the result was written twice.

**Cause.** It could not be told from an MPI rank that never writes.

**Fix.** Only in part. It is left out if it ends late and has either saved before or overrun a declared `--pause-within`.
Otherwise the save fails and it is resumed, so the tester's own case remains open.

**Test.** `TestAGangWithARankThatWritesNothing` in `tests/runner/test_habits.py`.

**Cost.** None measured.

**Tried.** An earlier attempt went by TCP sockets alone, and dropped the workers of gangs that hold none. To go by lateness alone passed the tester's
case, but dropped for good a worker that first ends an 8 s task. That happens at every first checkpoint and hangs the gang, so it is the worse bug.
