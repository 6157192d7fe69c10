# A very small weight kept a Slurm job from being registered

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** `--comment=wattlease:weight=1e-7` on eight granted jobs: 40 kW against 24.

**Cause.** The adapter took any weight over 0, and the cluster none under 1e-6. Starts were still granted as freezable.

**Fix.** Weights, and the mean of tied jobs, are brought within the cluster's bounds. Whenever registering is refused, for any reason,
starts are asked for as jobs that can only be capped, and a refusal that stops the pass is reported as a fault.

**Test.** `test_the_smallest_weight_is_one_that_the_cluster_takes`,
`test_while_registering_is_refused_a_job_is_asked_for_as_one_that_is_only_capped`.

**Cost.** None measured.
