# An override in the middle of an upgrade stopped the daemons that were still old

**Found by.** A reading of the code.

**How it showed.** The simulator's upgrade tests had to leave restores out.

**Cause.** A new history was always written in the release's newest format.

**Fix.** It keeps the log's format, or takes 3 if that is older. The simulator's upgrades have their restores again.

**Test.** `test_an_upgrade_amid_faults_and_rollbacks_is_safe_and_ends` and `tests/formats/test_held_back.py`.

**Cost.** None measured.
