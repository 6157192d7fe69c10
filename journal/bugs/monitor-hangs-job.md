# A monitor that logged into the kept files stopped the job for ever

**Found by.** an independent model tester of jobs

**How it showed.** After 690 s the program had not been resumed.

**Cause.** Both limits counted from the last change of any kept file.

**Fix.** Files that were changing before the order do not count against stillness, and the long wait is absolute.

**Test.** `test_a_monitor_that_logs_into_the_kept_files_is_killed` in `tests/runner/test_habits.py`.

**Cost.** None measured.
