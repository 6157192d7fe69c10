# A save gives its room in the ramp back too soon

**Found by.** An independent model tester of the core.

**How it showed.** A gang came back from short saves while other jobs were being resumed. After 3 of 21 events, power rose at up to 1.26 times the limit.

**Cause.** A save holds its job's draw clear in the budget until a reading shows the job at work. That can be 0.4 s after it rose, so a resume can land in the same second.

**Fix.** None yet. `SaveReturns` should keep the room until a second after that reading was taken. That changes the course of every simulated run with a checkpoint, so all of them have to be run again with it.

**Test.** `test_a_saves_room_is_kept_for_the_whole_second_in_which_its_job_comes_back`, in `tests/known/test_ramp_limit.py`, an expected failure.
