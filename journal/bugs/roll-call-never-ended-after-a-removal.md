# After an override, the roll call waited for a server that had been removed

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** Status asked for `site apply`, which said that there was nothing to change. No old job ever started.

**Cause.** The count of servers that only the controller's file had was cleared by an inventory entry, and an apply with no difference
logged none.

**Fix.** While that count stands, an apply with no difference is logged as a confirmation. It excuses no server that a store or a relay has
named.

**Test.** `test_the_same_site_file_settles_a_server_that_only_a_controllers_file_has`.

**Cost.** None measured.
