# A measurement's cap lasted through a maintenance

- **Found by:** one failure of `test_maintenance_caps_nothing_until_it_is_over`, on busy cores. That this was its cause is a guess.
- **How it showed:** In the simulator, a job stayed capped after `maintenance start` had said that the controllers could be stopped.
- **Cause:** The command waited only for servers to confirm, and not for the leader to undo a probe that was under way.
- **Fix:** It also waits until no job that has run freely is capped or paused.
- **Test:** `tests/control/test_unfinished_switches.py`.
- **Cost:** The command can take some seconds more, and exits 1 if the site is still ramping after 30 s.
