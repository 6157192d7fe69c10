# A helper's exit code voided a good checkpoint

**Found by.** an independent model tester of jobs

**How it showed.** The wrapper ended with `kill $helper`, the helper exited 143, and the job went back to step 0.

**Cause.** Every orphan with a handler was judged as the program.

**Fix.** If some process catches the signal itself, only such are judged. Death by a passed-on signal is excused in the others.

**Test.** `test_a_helper_that_the_wrapper_stops_does_not_void_the_save` in `tests/runner/test_habits.py`.

**Cost.** None measured.
