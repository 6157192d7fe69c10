# A Slurm job was granted one server and started on seven

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** `sbatch --ntasks=112` on nodes of two sizes: 36 kW against a limit of 24.

**Cause.** For a waiting job with no `--nodes`, squeue's `NumNodes` is a lower estimate, and its `MaxNodes` repeats it. A range was also cut
to the nodes that were free at the question, though more can come free before the start.

**Fix.** `scontrol show job` tells a true maximum from an estimate. Without one the adapter asks for a node for each task. If that is
refused it asks for the fewest nodes that have the CPUs, and excludes all others.

**Test.** `tests/adapters/slurm/test_grants.py`.

**Cost.** One `scontrol` call for each question about a job of several CPUs. Under a tight booking such a job gets the adapter's choice of
nodes, which ignores memory and topology.

**Tried.** Writing `NumNodes=2-3` into the job works on 22.05, but it cannot be undone: `2-0` is refused as a count.
