# The steps for undoing a raise left one controller

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** After the old release's `restore`, the other controllers stopped at each start on their own newer logs.

**Cause.** A controller applies its log before it hears of a new history, and the manual did not say to move those logs away.

**Fix.** The old releases cannot be changed, so the manual's steps were mended.

**Test.** `test_a_raise_is_undone_by_the_manuals_steps`, which follows them.

**Cost.** None measured.
