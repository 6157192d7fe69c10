# A plain monitor stopped a job for 10 minutes at every checkpoint

**Found by.** An independent model tester of jobs.

**How it showed.** With `monitor & exec prog`, a rank that writes nothing stood still for 10 minutes after its program had ended.

**Cause.** When the first process ends at once and no other catches the signal, any of the rest may be the program. That is true of a shell,
whose `wait` the signal interrupts, but it was assumed of every first process.

**Fix.** It is assumed only of a shell.

**Test.** `test_a_monitor_is_killed_on_a_rank_that_writes_nothing` in `tests/runner/test_habits.py`.

**Cost.** A launcher that is no shell, and exits at the signal without waiting for a program that catches none, leaves that program 5 s plus
`--pause-within` to begin writing.

**Mended.** A second tester broke the first fix. A Python launcher's program was killed on its way to a save, and so was that of a shell
whose file had been upgraded. A first process now counts as the program only if it wrote the files, or has nothing but shells and `sleep`
beside it. That ends the cost above, but another monitor still holds a rank that writes nothing for 10 minutes.
