# A Slurm job that had done all its steps ended as `TIMEOUT`

**Found by.** An independent model tester of the connectors saw it once, under random kills, and kept no logs.

**How it showed.** A job that had been frozen ended as `TIMEOUT` with 484 lines of output for 480 steps. It looked like lost work, and like
a killed `slurmd`.

**Cause.** Slurm's own. I ran short jobs on Slurm 22.05.8 with no adapter, and killed `slurmd` and `slurmctld` and froze jobs at random for
100 s. Three of 13 ended so. The logs of the two that I read show the job complete with status 0, `slurmctld` killed within 3 s, and the job
recovered as running from its last saved state. No process is left to report it again, so it runs into its limit. The extra lines are `srun:
got SIGCONT`, one for each thaw. That fits the tester's run, in which `slurmctld` was killed too, though its logs cannot confirm it.

**Fix.** None is needed: the work was done. Until its limit such a job shows as `pausing` in an event, since it has no process.

**Test.** None. It takes a `slurmctld` that is killed before it saves.

**Cost.** None measured.

**Tried.** Killing only `slurmd` as a job ends, with and without `srun`, on one node or two: all three jobs completed.
