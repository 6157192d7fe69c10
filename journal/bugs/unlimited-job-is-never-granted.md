# A Job with no limit on CPUs was never granted

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** Its 16 pods selected one idle node, and stayed gated under a small reserve.

**Cause.** Each was asked for as a whole server, wherever it could land.

**Fix.** A request is bounded by the nodes that the pods' selectors and affinities allow. With neither, such pods really could take every node, and still wait. MIG devices and resource claims, which had counted as nothing, now count too.

**Test.** `test_pods_with_no_limit_are_asked_for_as_no_more_than_the_nodes_they_can_get`, and `test_a_part_of_a_gpu_counts_as_one`.

**Cost.** A pod with a resource claim counts as a whole node.
