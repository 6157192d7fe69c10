# Gangs that ended left a reserve short

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** Called 2.5 s after small gangs had ended, a reserve of 2 s gave 17 kW of 31.7.

**Cause.** Units were kept only near an event. Under a reserve, the nodes were let go and registered again.

**Fix.** They are kept under every promise, and a change that gains no power is not made near one. See [the decision](../kept-nodes.md).

**Test.** `test_nodes_stay_registered_when_their_gang_ends_under_a_reserve`.

**Cost.** Nodes stay in step after their gang has gone.
