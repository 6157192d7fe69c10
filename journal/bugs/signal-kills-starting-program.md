# A second order killed a program as it started

**Found by.** an independent model tester of jobs

**How it showed.** A drain during an upload took the job from step 112 to 0.

**Cause.** The wrapper had its trap, and passed the signal to a program that had no handler yet.

**Fix.** A resumed program is not told until the processes that listened last time do so again. If the signal does kill one that has not
touched its files, it is started again and those files are the checkpoint.

**Test.** `test_a_resumed_program_is_not_told_until_it_has_its_handler_again` and the test after it in `tests/runner/test_habits.py`.

**Cost.** If `--resume` runs a program of another name under its wrapper, an order in the first 30 s after a resume waits.
