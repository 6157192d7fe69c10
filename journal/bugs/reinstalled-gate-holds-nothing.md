# A reinstalled gate read closed and held nothing

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** After the policies were deleted and applied again, new pods started in an event: 57.3 kW against 35.7.

**Cause.** Kubernetes 1.34 stops following ConfigMaps for policies once no binding names one. The adapter looked only for the objects.

**Fix.** Before each report of a closed gate, the adapter patches the gate's ConfigMap in a dry run, and a policy answers with the version that it sees. Any other version is a fault. That policy has a file of its own, which also kept the watch alive in the tester's case. The guard and the hold are now looked for too. A dry-run pod would be a more direct trial, but it needs the right to create pods, and a site's quota or policy could refuse it.

**Test.** `test_policies_that_were_reinstalled_and_hold_nothing_are_not_counted_on`, on a real API server, which CI now starts.

**Cost.** Five dry runs a second, and about eight more reads a poll. CI takes one more batch of about 100 s.
