# The simulator held a frozen leader's last bounds to power from after them

**Found by.** The simulator: plan 1008606

**How it showed.** The lower bound of a server was its idle draw, and the check said that it had been off all the time.

**Cause.** Bounds from readings speak of the 4 s before a look, and are checked at the next look. The check kept only the last 4.3 s. The
leader was frozen for 3.1 s between the two, so the check had lost the moment of the reading, 1.4 s before the first look, when the server
was still on.

**Fix.** The check reaches as far back from a look as it usually does, however late the next one comes. With looks up to five steps apart,
it uses the same steps as before.

**Test.** The plan, in `tests/lab/backends/simulated/test_stored.py`.

**Cost.** None measured.

**Tried.** I first blamed a switch's answer that had waited through the freeze. Dating that by its question changed nothing.
