# A parked gang came back across two halls

**Found by.** an independent model tester of the operator's tools

**How it showed.** A site file moved one of its servers to another hall while it was parked.

**Cause.** Only the first of its old servers was checked.

**Fix.** A parked job gives up servers that are no longer in one hall and of its type.

**Test.** `test_a_parked_gang_gives_up_servers_that_are_no_longer_in_one_hall`.

**Cost.** None measured.
