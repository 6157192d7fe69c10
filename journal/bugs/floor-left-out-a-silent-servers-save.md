# An offer was refused when taken, because the floor left out a silent server's save

**Found by.** the `site-and-hall` scenario of the outside checker

**How it showed.** After a failover, with a gang cut off, a hall's two-second offer was shed for and then refused: too few servers
confirmed.

**Cause.** The bound that confirms an event adds a checkpoint's draw to a server that the last leader may have told to save. The floor did
not, so it was 1.4 kW under anything that could be confirmed.

**Fix.** The floor adds it for the same servers.

**Test.** `test_an_unusual_scenario_passes[site-and-hall]` in `tests/audit/test_drill_folder.py`.

**Cost.** Short offers are lower by `checkpoint_w` for each such server.
