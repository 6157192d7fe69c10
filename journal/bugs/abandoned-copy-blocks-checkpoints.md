# An abandoned local copy blocked all checkpoints

**Found by.** an independent model tester of jobs

**How it showed.** After a failover during the copy, each save was refused for the room that it took.

**Cause.** Only the last attempt's folder was deleted, and only after the room had been checked.

**Fix.** Every other attempt's folder is deleted first.

**Test.** `test_an_abandoned_copy_is_deleted_before_room_is_counted` in `tests/runner/test_habits.py`.

**Cost.** None measured.
