# A drop whose start was moved to now kept the load of its old start

**Found by.** an independent model tester of the core

**How it showed.** The load fell, and `event amend --at` gave the present time. Nothing was shed, and the event read `kept`.

**Cause.** The logged fall was cleared only for a new start in the future, and a client's now is always just past.

**Fix.** From format 4, any new start clears it, and the next round logs the fall at that time.

**Test.** `test_a_start_that_is_moved_to_now_takes_the_load_as_it_is_now` in `tests/control/power/test_booked_drops.py`.

**Cost.** None measured.
