# A slice woke a process that its user or Slurm had stopped

**Found** by a model's reading of the manual. It also made the Slurm adapter register a suspended job anew, which lost its measured stop, so a booking could be missed.

**Cause.** A thaw sent SIGCONT to every stopped process.

**Fix.** The slicers share a list of the processes that they have stopped, and how often (`runner/own_stops.py`). One that is found stopped is left out of it.
Three quarters of the time, though, another's SIGSTOP comes while we have the process stopped. It then stays pending, which proves it to be another's if we have sent exactly one. So the list has a lock. A pending SIGTSTP is sent again after our SIGCONT, since a program may catch it and go on.

A wrong answer here would hang a job for ever. So a list that is lost, torn or locked for 0.25 s is deleted, and the rank is from then on continued as before. Only a first launch makes a list, and only from format 6.
The first version made one in format 5 too. A model tester went back to 0.5.0, whose slicers list nothing, upgraded again, and killed them in a stop. Two of three jobs stayed stopped for good.

| not taken | why |
| --- | --- |
| Each slicer remembers what it found stopped | The two act at the same instant, so each finds the other's stop |
| A file for each process, with no lock | A slicer that hangs between its file and its signal sends a second one later, which reads as another's |

**Cost.** Each edge by signals reads each process's status once more, and may wait 20 ms for the lock. Neither was measured. A job that is suspended for another to run on its nodes is still registered anew, as a tenant.

**Tests.** `tests/runner/test_own_stops.py`, and `test_a_job_that_a_booking_counts_on_keeps_its_measured_stop_through_a_suspension`.
