# `kubectl apply` took back a pod's longer deadline

**Found by** a model tester, on a real control plane. The deadline went from 2,400 s back to 600, and the node stayed capped. The kill itself was not played.

**Cause.** The policy that lengthens the deadline matched only a pod's creation, and Kubernetes lets anyone shorten one.

**Fix.** A second policy leaves the deadline alone if a change would set it to exactly what the pod first asked for. Any other shorter figure is its owner's wish, and stands.

**Cost.** The API server tests one more condition at each change to a pod.

**Test.** `tests/adapters/kubernetes/inside_control_plane.py::test_a_pod_keeps_its_longer_deadline_when_its_manifest_is_applied_again`.
