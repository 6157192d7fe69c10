# One unschedulable pod kept all of its size at the gate

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** A pod with a mistyped volume claim held up every pod with the same CPUs for as long as a reserve stood.

**Cause.** A pod that found no node was taken as proof that its like would find none, with no end.

**Fix.** That holds only while the pod's grant lasts. The next gang is then tried, and other owners' pods go first.

**Test.** `test_a_pod_that_finds_no_node_keeps_its_like_waiting_only_while_its_grant_lasts`.

**Cost.** On a full cluster, one gang of each shape takes a grant in vain every 12 s.
