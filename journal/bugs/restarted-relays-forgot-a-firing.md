# A firing ended with no record when both relays restarted during a restore

**Found by** a model's reading of the code, and confirmed in the simulator.

**How it showed.** The backup lacked a firing that was under way. Both relays restarted before the new leader spoke, and the servers rose in the middle of the hold.

**Cause.** Once a firing is logged, agents drop their latches, and only the relays' memory could tell a restored log of it.

**Fix.** A relay keeps the triggers of firings under way in the file with its arming. After a restart it tells of them if the log's history has changed.

**Cost.** A few bytes in that file. A relay that had restarted earlier in the same firing has no trigger to keep.

**Test.** `tests/control/jobs/test_restored_promises.py::test_a_firing_is_held_on_though_both_relays_restart_during_the_restore`.
