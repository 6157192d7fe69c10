# Two scheduling gates waited for each other

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** A pod with our gate and a stand-in for Volcano's never started.

**Cause.** Each gate came off only as the last.

**Fix.** Ours comes off at once if the gate is open, and otherwise once the API server is seen to hold the pod by its uid.

**Test.** `test_a_pod_at_another_gate_too_loses_ours_once_it_is_held_instead`, and the one after it.

**Cost.** Such a pod's first binding is refused, so it starts a scheduler's retry later.
