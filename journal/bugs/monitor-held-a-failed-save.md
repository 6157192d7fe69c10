# A monitor held its job for 10 minutes after a failed save

**Found** by a model's reading of the manual.

**Cause.** Until new progress shows, a process that is left may be the program, still writing. Idleness proves nothing: monitors are busy, and programs wait between their files.

**Fix.** A command that has outlived a whole save is known not to be needed for one (`runner/bystanders.py`). Once only those are left, they get 10 s, or ten times the length of that save.
A program that saves and then stays would pass for one, and be killed before its next save. So the busiest process, any with a handler, and any command that ended by itself in a save are never counted.

**Cost.** Each order reads the process table once more. Before an instance's first whole save nothing is known, and the wait is still 10 minutes.

**Tests.** `test_one_that_outlived_a_whole_save_does_not_hold_up_a_failed_one` and `test_a_program_that_stays_after_its_save_is_not_taken_for_one`.
