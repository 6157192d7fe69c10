# A log among the kept files kept a missed signal from being sent again

**Found by.** An independent model tester of jobs and restores.

**How it showed.** A job was moved during its wrapper's set-up. Its program then began a log, and the job stayed `leaving` and never saved
again.

**Cause.** Any write after the order was taken for a save, so as not to mistake a compressor for the program.

**Fix.** Writes that a newcomer makes itself, by their times or because it has the file open, are no save. After 10 minutes a newcomer is
told whatever was written. The files are always compared with how they were at the first telling, so telling again can no longer forget a
save.

**Test.** `test_it_is_sent_again_though_the_program_has_begun_a_log_among_its_files` in `tests/runner/test_habits.py`.

**Cost.** A set-up that itself writes a kept file after the order still waits the 10 minutes. It looks just like a save followed by a
compressor.
