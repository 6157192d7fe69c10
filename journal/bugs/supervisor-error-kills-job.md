# An error of the supervisor killed a healthy program

**Found by.** an independent model tester of jobs

**How it showed.** A kept link to a closed place, or a stop file in a missing folder, ended the rank with 127.

**Cause.** Looking at the files and making the stop file were unguarded.

**Fix.** All that can fail is done before any rank is told, and any error there fails only the save.

**Test.** `test_a_stop_file_that_cannot_be_made_fails_only_the_save` and the test after it in `tests/runner/test_habits.py`.

**Cost.** None measured.
