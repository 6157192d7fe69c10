# A program was told to save on a disk that was known to be too small

**Found** by a model tester, on real daemons. It declared 60 MB, had 20 MB free, failed to write, and went back by 585 steps.

**Cause.** After the first save, only the size of its present files counted. Its state had grown fiftyfold since.

**Fix.** Every order needs room for the declared size. A copy of a program that is never told needs only the room that it takes.

**Cost.** A job that declares far too much is not saved on a disk that could have taken it. `job show` says so.

**Test.** `test_a_program_that_has_saved_before_still_needs_room_for_its_declared_size`.
