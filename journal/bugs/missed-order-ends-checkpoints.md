# One missed order ended all checkpoints

**Found by.** an independent model tester of jobs

**How it showed.** A wrapper removed the stop file as it started, and the job was never told again.

**Cause.** The program was told once, and awaited without end.

**Fix.** The stop file is kept in place. A signal is repeated when a wrapper's program first has its handler, or at a newer order, after ten minutes with nothing written.

**Test.** `test_a_stop_file_that_the_wrapper_removes_is_made_again` in `tests/runner/test_habits.py`.

**Cost.** None measured.

**Tried.** To repeat the signal at every order would abort programs that take a second one to mean that.
