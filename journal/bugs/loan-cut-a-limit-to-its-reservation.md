# A loan cut a job's limit to the end of its reservation

**Found by.** A model tester, on real daemons.

**How it showed.** An event of 10 s cut a limit from 10 hours to 3 minutes. The reservation was extended, and the job got `TIMEOUT` all the same.

**Cause.** The first loan took the job out of its reservation, however far off the end was.

**Fix.** The job leaves only once the reservation is over, inside `ResvOverRun`, with all that it has been lent. Noting the old limit and undoing the move would also have left the job in the way of the extension. On real Slurm a partition with `ReqResv` then refused the move, since no hold was left to move the job into. After a refusal the adapter makes a brief reservation for it.

**Test.** `test_a_job_that_was_lent_time_goes_on_in_a_reservation_that_is_extended`, and on real Slurm `test_a_job_leaves_its_reservation_only_once_that_has_really_ended`.

**Cost.** An adapter must be alive at some moment of `ResvOverRun`, or the job does not get what it was lent.
