# `control off` exited 0 with a job still frozen

- **Found by:** a model tester, on real daemons.
- **How it showed:** One agent was down. The daemons were then stopped, as the manual allowed, and its job never ran again.
- **Cause:** Status counted as ramping only the servers that answer.
- **Fix:** Status lists silent servers in shadow, and the command names them and exits 1.
- **Test:** `tests/control/test_unfinished_switches.py`.
- **Cost:** A silent server in the same place that was always in shadow is named too, since the log does not say which were ever under control.
