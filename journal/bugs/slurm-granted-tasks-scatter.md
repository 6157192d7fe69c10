# A job that was granted two empty nodes landed on six sliced ones too

**Found by.** A model tester, on real Slurm and real daemons.

**How it showed.** After `sbatch --ntasks=14`, a booked limit of 28.5 kW was missed at 32.5.

**Cause.** The adapter took a job to need equal CPUs on each node, so it neither barred nor counted nodes with one CPU idle. Slurm spreads tasks unevenly.

**Fix.** A job that is asked for as joining nobody is barred from every busy node.

**Test.** `test_a_job_that_is_granted_empty_nodes_is_kept_off_the_spare_cpus_of_others`.

**Cost.** Granted jobs take empty nodes first, and so are packed less tightly.
