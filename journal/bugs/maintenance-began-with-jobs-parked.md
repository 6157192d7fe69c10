# `maintenance start` said that the controllers could stop, while jobs were parked

**Found by** a model tester, on real daemons, with no fault. A deep event was cancelled, and the command returned at once. Four jobs stood still for the whole maintenance.

**Cause.** It waited only for running jobs that were capped or paused.

**Fix.** It also waits for parked jobs, and for those that are being restored, until they run freely.

**Cost.** The command waits for servers to boot. It goes on waiting if a parked job has nowhere to run, though the maintenance is in force.

**Test.** `tests/control/test_switching.py::test_maintenance_is_not_ready_until_parked_jobs_are_back_at_full_power`.

## The same in `control off`

It exited 0 with two or three of five jobs still parked, since their restores took turns. The manual then allows the daemons to be stopped for good, so those jobs would never run again. When the whole site is let go, it now waits for them too. The test is `test_control_is_not_off_until_parked_jobs_have_had_their_turns_at_the_stores`, in the same file.
