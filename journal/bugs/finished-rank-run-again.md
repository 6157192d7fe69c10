# A rank that finished as its gang was told did its work again

**Found by.** an independent model tester of jobs

**How it showed.** An empty shard was acknowledged, 100 steps were taken again, and the result was written twice.

**Cause.** It could not be told from an MPI rank that never writes.

**Fix.** It is judged by its past, its connections and how long after the others it ends. See `journal/told-programs.md`.

**Test.** `TestAGangWithARankThatWritesNothing` in `tests/runner/test_habits.py`.

**Cost.** None measured.

**Tried.** An earlier attempt went by TCP sockets alone, and dropped the workers of gangs that hold none.
