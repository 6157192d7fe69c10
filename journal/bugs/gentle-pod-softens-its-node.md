# A tiny gentle pod softened the slices of its whole node

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** Granted pods of 0.1 CPU with `least_run = 0.5` left a reserve with 26.8 kW of 32.4.

**Cause.** A node took the gentlest pattern of its pods, which the grant had not counted.

**Fix.** The node keeps its pattern, and the gentle pod is left unsliced. The same case then gave 40.5 kW. See [the decision](../kept-nodes.md).

**Test.** `test_tiny_granted_pods_take_no_slices_from_large_ones`.

**Cost.** Such a pod gives only its caps.
