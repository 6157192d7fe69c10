# `control off` failed for a server of another hall

- **Found by:** a model tester of the first fix, on real daemons.
- **How it showed:** It exited 1 after 30 s, for a server that had never been under control.
- **Cause:** It waited for every silent server in shadow.
- **Fix:** It waits only for those of its own hall or rack.
- **Test:** `tests/control/test_unfinished_switches.py`.
- **Cost:** None.
