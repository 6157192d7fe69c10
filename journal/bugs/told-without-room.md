# A program was told to save on a disk with no room for it

**Found by.** an independent model tester of jobs

**How it showed.** With 20 MB free and 50 MB declared, it died of ENOSPC and began from step 0.

**Cause.** Only files that existed were counted.

**Fix.** Before its first save, the rank's share of a declared size must be free.

**Test.** `test_a_program_is_not_told_without_room_for_its_declared_checkpoint` in `tests/runner/test_habits.py`.

**Cost.** None measured.

**Tried.** To ask for the default of 1 GB too would refuse small jobs on small disks.
