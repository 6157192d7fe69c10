# A program that stopped its own forked helper lost its save

**Found by.** An independent model tester of jobs and restores.

**How it showed.** It saved, sent its helper SIGTERM and exited 0. The rank failed "with 143", and went from step 72 to 0.

**Cause.** The helper had inherited the handler, and so was judged as if it were the program under a wrapper.

**Fix.** If the first process is no shell, its own code speaks for the save, and a death by a signal that it can pass on is excused.

**Test.** `test_a_program_may_stop_a_helper_that_it_forked_and_not_wait_for_it` in `tests/runner/test_habits.py`.

**Cost.** A launcher that kills its worker in mid-save and exits 0 is believed, as it already was if it waited for that worker.
