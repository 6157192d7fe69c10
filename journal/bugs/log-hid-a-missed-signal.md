# A log among the kept files kept a missed signal from being sent again

**Found by.** An independent model tester of jobs and restores.

**How it showed.** A job was moved during its wrapper's set-up. Its program then began a log, and the job stayed `leaving` and never saved
again.

**Cause.** Any write after the order was taken for a save, so as not to mistake a compressor for the program.

**Fix.** In part. After 10 minutes a newcomer that catches the signal is told, whatever was written. The files are always compared with how
they were at the first telling, so telling again cannot forget a save.

**Test.** The last test of `tests/runner/test_long_waits.py`. `tests/known/test_missed_signal.py` shows the wait.

**Cost.** The job works on for those 10 minutes, but cannot be moved.

**Tried.** A second tester broke the first fix. It told at once if the newcomer had made the writes itself. So has `tar | xz` in a trap,
which then ran again and failed the save.
