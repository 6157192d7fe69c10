# One pod that could not be ungated kept the offer at 0

**Found by.** A model tester, on a real Kubernetes control plane and real daemons.

**How it showed.** A site's own policy refused updates to one pod. The gate stayed closed after the event, and other pods waited over 95 s.

**Cause.** The error ended the pass and was reported as a fault, and the pod took a new grant in each pass.

**Fix.** The pod is set aside, and is tried in a dry run before it gets another grant. Only a missing right is a fault. `--lift-gate` goes on past such a pod too.

**Test.** `test_a_pod_that_cannot_be_ungated_takes_one_grant_and_holds_up_nothing`.

**Cost.** That pod is tried only every 30 s.
