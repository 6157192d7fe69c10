# `reserve book --id`, run again, was a conflict

**Found by.** a model tester, on real daemons

**How it showed.** The same command exited 0 and then 5.

**Cause.** With no `--from`, each run sent its own time as the start.

**Fix.** On a conflict, the command sends the request once more with the start that the first run had. Other terms are still a conflict.

**Test.** The last test in `tests/cli/test_reserve.py`.

**Cost.** Two more requests on a second run.

**What is left.** An `--until` such as `+4h` is another time on each run, and so is still a conflict.
