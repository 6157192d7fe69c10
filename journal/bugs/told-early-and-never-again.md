# A program that was told once as it started could never save again

**Found by.** An independent model tester of jobs.

**How it showed.** Every order failed with "the program has no handler for USR1", though it had one by then.

**Cause.** After the signal had killed it, it was told only once more processes caught any of three signals. That never happens to a program
that sets its SIGTERM handler first, or under a shell with a trap on its exit.

**Fix.** Handlers for the signal itself are counted apart. A shell shows no change at all, so a program gets one more try after 30 s, if it
has a process by then that it did not have when it was killed.

**Test.** `test_so_is_one_that_had_only_its_handler_for_another_signal` in `tests/runner/test_habits.py`, and the last test of
`tests/runner/test_long_waits.py`.

**Cost.** A program that never sets a handler, under a wrapper that has one, can be started again twice where it was once.

**Tried.** Not built: forgetting the kill after 30 s. Such a program would then be started again at every order, and never finish.
