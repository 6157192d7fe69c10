# A Slurm job between two steps made an event's verdict `unknown`

**Problem.** The test that slices a real MPI job failed now and then: the event read `unknown`, with `limit_in_doubt`, although power was under the limit.

**How we knew.** We logged each server's term of the bound. Four runs on quiet cores were `kept`. With five runs on four cores, three failed, all in one way:
the gang's second server counted at its whole draw for a period. The job runs one `srun` and then `mpirun`, so that server has no process in between.
If the slicer's search fell in that gap, it said that it had lost its grip, and the agent reported the job as still pausing.
It also searched only once a period, so the next step really could run through a whole stop. Any script with several steps could meet this.

Our first guesses were wrong: a baseline taken just after a measured stop, and a reading at a slice's edge.

| option | why, or why not |
| --- | --- |
| No process means paused | A job may work where we cannot see it, as in a container that a daemon started. |
| **A job that was found in this pause, and whose processes have all ended, is between steps** | The slicer keeps its grip, and searches five times a second while the job should be stopped. Each new pause must find the job again. Work that turns invisible in mid-pause still shows on the server's meter. |

**Result.** On the crowded cores, 7 runs of 10 read `unknown` before, and none of 10 after.

**Test.** `test_a_job_stays_sliced_between_its_steps_and_the_next_is_stopped_at_once`.
