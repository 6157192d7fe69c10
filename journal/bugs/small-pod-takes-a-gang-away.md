# A tiny pod took its gang away from the unit that was slicing it

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** In an event, pods of 0.1 CPU joined the gangs of 56-CPU pods on other nodes. Those were thawed: 56.5 kW against 48.5.

**Cause.** A gang is sliced in one unit. That was the one with most of its servers, and a tie went by name.

**Fix.** A gang that is being sliced moves only to newcomers that give more watts than would be thawed, so the loss is within the newcomers' grant. The same case then peaked at 46.4 kW. A first try weighed every gang by watts, but a Slurm job's share moves with its neighbours, so one that is not yet sliced still goes by servers.

**Test.** `test_tiny_granted_pods_take_no_slices_from_large_ones`.

**Cost.** None.
