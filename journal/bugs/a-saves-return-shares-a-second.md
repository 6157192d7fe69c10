# A job's return from a short save shared a second with resumes

**Found by.** An independent model tester of the leader

**How it showed.** Power rose at 1.26 times the ramp limit.

**Cause.** A save's room was given back by the first reading that showed the job at work. The rise might be only 0.5 s old then.

**Fix.** The room is kept for one more second.

**Test.** `test_a_saves_room_is_kept_for_the_whole_second_in_which_its_job_comes_back` in `tests/control/power/test_ramp.py`.

**Cost.** Each routine save holds its room a second longer.

**Tried.** For jobs that idled for their moves, I released held ranks within the ramp. It changed nothing in the test: when the stores fail,
each agent lets its own rank go, as it must with no leader. Holding room for every move in flight would make a hall's drain take hours if
saves take minutes. I took it out again, and that case stays open.
