# A controller of 0.2.0 refused `site apply`

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** During an upgrade, this release's `site apply` got 400, `unknown field attempt`, from a controller that was still on
0.2.0.

**Cause.** The request had fields that 0.2.0 does not know: its attempt, and three later settings inside the packed inventory.

**Fix.** After a 400, the client reads the format in use. If that is 2, it asks again with the request as format 2's codec holds it. That
format has no entry for a refused attempt, so the name protected nothing there. A later setting that is not at its default is turned away
with `finish the upgrade first`.

**Test.** `test_this_release_changes_a_site_whose_controllers_are_on_0_2_0` in `tests/formats/test_upgrades.py`, on 0.2.0's own daemons.

**Cost.** One read of status after a site change that is invalid.

**Tried.** Leaving out the attempt alone: the real daemons then refused the inventory, which no reading had foreseen. Reading the format
first would make every site change depend on status. Never naming the attempt would let a late copy act at a controller of 0.3.0.
