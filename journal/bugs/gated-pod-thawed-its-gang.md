# A pod that waited at the gate put its running gang at full speed

**Found by** a model tester, on a real control plane, with no fault. Twelve nodes drew 69.6 kW under a target of 34.6. The rule that spares pods whose clocks cannot be put back had brought it in.

**Cause.** One set of hurried gangs served both for asking and for registering. It took in pods that had no grant yet.

**Fix.** Nodes are registered by the pods that have a node. Questions still count the waiting ones. It costs nothing.

**Test.** `tests/adapters/kubernetes/test_grants.py::test_such_a_pod_thaws_none_of_its_gang_while_it_waits_at_the_gate`.
