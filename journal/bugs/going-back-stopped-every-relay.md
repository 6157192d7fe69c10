# Going back to 0.5.0 left every relay unable to start

**Found by** a model tester, on real daemons.

**How it showed.** After the manual's steps for going back, no relay started, and the site fell to its safe caps.

**Cause.** The new unit passed `--state`, which 0.5.0 rejects.

**Fix.** The relay reads systemd's `STATE_DIRECTORY`, and the unit passes only what 0.5.0 takes.

**Cost.** None.

**Test.** `tests/cli/test_files.py::test_the_relays_unit_gives_its_folder_in_a_way_that_the_last_release_ignores`.
