# A job of two partitions was granted for the first, and started in the second

**Found by.** A model tester, on real Slurm and real daemons.

**How it showed.** `--partition=cpu,gpu` was granted as CPU servers. On the GPU servers it took a limit of 9 kW to 18.8.

**Cause.** The question covered the first partition that had room, and the others stayed open to the job.

**Fix.** The job is barred from every type of server that the question did not cover, and is asked for with the hungriest of its partitions' workloads.

**Test.** `test_a_job_of_two_partitions_is_kept_to_the_type_of_server_that_it_was_granted`, and the one after it.

**Cost.** Such a job starts in the first partition that it names and that has room, whatever the others' tiers.
