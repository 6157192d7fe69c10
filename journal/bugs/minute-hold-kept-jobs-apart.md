# Under a minute's limit, no job ever joined a sliceable one

**Found by.** A model tester, on real daemons.

**How it showed.** Four CPUs of 64 worked while eight jobs waited.

**Cause.** Joining waited for the hold to end, and this hold never does.

**Fix.** On such a site it waits only while a job that has its nodes to itself is being paused.

**Test.** `test_a_job_joins_one_that_can_be_sliced_if_there_are_no_other_nodes`.

**Cost.** None is known.
