# A data loader overwrote its rank's status

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** A job on a drained server was saved ten times in 80 s, and never moved.

**Cause.** A child under `spawn` imported the program again and read `restore_folder`, which wrote `held: 0` over its waiting parent's status.

**Fix.** A process writes no status while another holds its seat. It is given what that one was given, without waiting. Should it later take the steps itself,
it first proves that this is still the newest checkpoint.

**Test.** `test_a_child_that_imports_the_program_again_leaves_the_status_alone` and the next in `tests/runner/test_whole_saves.py`.

**Cost.** None.

**Weighed and dropped.** To take the seat in `restore_folder`. A parent that only reads it and then spawns the real workers would lock them out.
