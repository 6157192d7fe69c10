# A program was killed in mid-save, and its torn files were kept

**Found by.** an independent model tester of jobs

**How it showed.** Behind a wrapper, a program set SIG_IGN once told and took 8 s between two files. It was killed after 5 s, and resumed
from files of two steps.

**Cause.** What was left was sorted by the handlers that it had at that moment, and a kill counted as a clean end.

**Fix.** Processes are sorted once, at the signal. Only a bystander is killed early. A pipe's reader is no bystander.

**Test.** `test_a_program_that_ignores_further_signals_is_not_killed_between_its_files` and
`test_the_end_of_a_pipe_is_not_killed_while_it_has_more_to_write` in `tests/runner/test_habits.py`.

**Cost.** None measured.

**Tried.** An earlier attempt took `gzip` at the end of a pipe for a bystander, since it has no handler.
