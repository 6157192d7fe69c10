# A restart file that is a link could not be checkpointed during an upgrade

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** With format 2 in use, every attempt stopped the program and failed. A crash at step 510 went back to step 0. 0.2.0 had
checkpointed the same program.

**Cause.** The keeper copied a link as a link whatever the format, and format 2's archive refuses links.

**Fix.** A gang that was started in format 2 copies what its links lead to, as 0.2.0 did.

**Test.** `tests/runner/test_older_formats.py`.

**Cost.** None measured.
