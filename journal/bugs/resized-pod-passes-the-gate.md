# A pod that was resized in place passed the gate

**Found by.** a model tester, on real daemons

**How it showed.** Pods that allowed no slices went from 1 to 32 CPUs in an event: 53.8 kW against 38.3, and `missed`.

**Cause.** The guard did not match the subresource `pods/resize`.

**Fix.** While the gate is closed, no limit on CPUs may rise.

**Test.** `test_while_the_gate_is_closed_no_pod_may_be_resized_to_more_cpus` in `tests/adapters/kubernetes/inside_control_plane.py`, on a real API server.

**Cost.** Under a standing reserve, an autoscaler has to make a new pod to give one more CPUs.
