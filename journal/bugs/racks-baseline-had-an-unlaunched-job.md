# A rack's baseline counted a job that had never run there

**Found by** a sweep of racks, seed 249064229. The baseline was 9.3 kW, and the rack had never drawn more than 8.7.

**Cause.** A job that waits for its launch under a limit gets its workload's usual figure in the table of loads. A new leader takes every logged figure as read, and a rack's baseline is the sum of those.

**Fix.** A rack's baseline takes the table's figure only where the job has been launched, or the load is of no known job.

**Cost.** A job that was moved to the rack and has yet to start there counts as idle.

**Test.** `test_a_job_that_waits_for_its_launch_is_not_in_a_racks_baseline`.
