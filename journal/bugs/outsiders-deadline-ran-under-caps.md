# A pod of another namespace was capped against its own deadline

**Found by.** A model's reading of the manual. It was [left open](slowed-pod-meets-an-unlent-clock.md) by an earlier fix.

**How it showed.** Such a pod passes no gate, so it got full speed only if no promise needed its node. Otherwise it was capped while its deadline ran.

**Cause.** The policy that lengthens a new pod's deadline covered only the namespaces that had opted in, though a cap slows every pod on a node.

**Fix.** It covers every namespace but `kube-system` and `wattlease`, much as loans to Jobs already do. A replacing CronJob in such a namespace stays open, since its next run cannot be moved.

**Test.** `test_a_new_pods_own_deadline_is_lengthened_for_caps`, on a real API server. Its last line used to assert that another namespace's pod was left as it was.

**Cost.** A hung pod of any namespace is ended four times as late, even on a node outside the site, unless it sets `wattlease/deadline-s` itself.
