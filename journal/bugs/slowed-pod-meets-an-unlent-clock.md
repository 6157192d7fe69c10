# Slowed pods were killed by clocks that were lent no time

**Found by.** A model tester, on a real Kubernetes control plane and real daemons. The other clocks came from a model's reading of the manual.

**How it showed.** A CronJob with `Replace` needed 40 s of its minute, and its run was deleted unfinished. By reading, a cap could do the same to a pod with its own deadline, or to a Job in another namespace.

**Cause.** The adapter knew nothing of a CronJob's next run, and took caps to be harmless.

**Fix.** Jobs of every namespace are lent time. A policy makes a new pod's own deadline four times as long. A pod whose clock still cannot be moved is granted and run at full speed. Two cases stay open. A deadline in a custom resource cannot be seen. A pod of another namespace passes no gate, so it gets full speed only if the leader can spare its node: otherwise any such pod could break an accepted event.

**Test.** `test_a_pod_whose_clock_cannot_be_put_back_is_granted_and_run_at_full_speed` and the two after it, and `test_a_new_pods_own_deadline_is_lengthened_for_caps`.

**Cost.** Such a node offers nothing. A hung pod is ended later. The adapter may change any Job's deadline, and a policy keeps it from the rest of the spec.
