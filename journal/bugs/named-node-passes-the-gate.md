# A pod that named its node needed no grant

**Found by.** A model's reading of the manual, which called it a limit.

**How it showed.** On a real API server, such a pod was created ungated while the gate was closed.

**Cause.** Kubernetes refuses a scheduling gate on it, so the policy skipped it.

**Fix.** The policy turns the name into an affinity, and gates the pod. To refuse such pods would have barred them for as long as a reserve stands. Pods of namespaces that have not opted in still need no grant.

**Test.** `test_a_pod_that_names_its_node_waits_for_a_grant_and_then_gets_that_node`.

**Cost.** While the gate is closed, such a pod needs the scheduler.
