# One early move started a program again every minute, for ever

**Found by.** An independent model tester of jobs.

**How it showed.** A program that dumps by itself every 80 s was moved before its first dump. It was started from step 0 eleven times in 7
minutes.

**Cause.** Each order stopped it with no file, so it was started again. Two failed saves make a checkpoint due until one works, and the
keeper held off for only 30 s.

**Fix.** The keeper waits 30 times longer after each such order, unless a kept file is written. Meanwhile the save fails and the program
runs on.

**Test.** `test_a_program_that_only_saves_by_itself_is_left_to_get_there` in `tests/runner/test_long_waits.py`.

**Cost.** Such a program still loses its first seconds, and then 30 s. One whose first dump takes over 15 minutes loses those too.

**Tried.** Not built: never telling it again until it has written. A program that saves only when told, and was told twice while it loaded,
would never save.
