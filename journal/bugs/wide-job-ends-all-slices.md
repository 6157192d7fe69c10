# A wide Job of tiny pods ended the slices of every node

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** Twelve granted pods of 0.1 CPU left a reserve with 2.4 kW of 32.3.

**Cause.** The grant counted the pods' own share. They made a gang too large to slice, and each of its nodes was registered again as `never`.

**Fix.** While any promise needs the gate, a sliced node keeps its unit and pattern, and only the wide gang is left alone. A pod that could make a sliced gang too large is asked for with that gang. The same case then gave 40.5 kW. See [the decision](../kept-nodes.md).

**Test.** `test_tiny_granted_pods_take_no_slices_from_large_ones`, and `test_a_pod_that_could_end_its_gangs_slices_is_asked_for_with_that_gang`.

**Cost.** A new gang is not sliced on all its nodes until the leader can spare them for a new registration.
