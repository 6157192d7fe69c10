# A gang on servers with no time daemon was never saved again

**Found** by model testers, on real daemons. A crash took such a gang from step 728 to 0, with a checkpoint due every 10 s. An event that counted on parking three of them was missed, at 27 kW for a target of 6.4.

**Cause.** The leader pauses each new job once, to measure its stop. A server whose clock is in doubt slices no gang, so the job ran on. The leader took an order to pause back only once it had been obeyed,
and ordered no save under one. An event's pause stuck in the same way, and kept the gang at its lowest cap.

**Fix.** A server that has answered an order to pause, and runs on, can be raised and saved like any other. Such a gang is not probed. A job whose checkpoint is 10 s overdue says why.

**Cost.** None was found. The withdrawal claims room in the ramp as if it were a resume.

**Test.** `tests/control/jobs/test_declined_pauses.py`. The simulator's clocks were never in doubt, which is why no sweep had found it.
