# Slices killed healthy pods through their probes

**Found by.** a model tester, on real daemons

**How it showed.** In an event, a pod whose exec probe took 3.5 s of its 10 s was killed, and its Job failed. So was one that answered HTTP in 0.8 s, with the timeout of 3 s that the manual asked for.

**Cause.** Every probe was taken to need at most 1 s, whatever its timeout said, and an HTTP answer to fit in one slice of 0.6 s.

**Fix.** A probe may need all the time that it asked for. It gets the rule that grace periods and starts already had: the API server lengthens the timeout when the pod is made, and notes what was asked for. A pod is sliced only if its timeout holds that much running time.

Not chosen: lengthening Kubernetes' default of 1 s too. That would begin to slice services that are only capped today.

**Test.** `test_a_sliced_pod_gets_all_its_time_to_answer_a_probe` in `tests/adapters/kubernetes/test_pods.py`, and `test_a_new_pod_is_lent_the_time_to_answer_its_probes_unless_one_is_hasty` in `tests/adapters/kubernetes/inside_control_plane.py`, on a real API server.

**Cost.** Each failed try of a hung container takes about four times as long. Pods with probes that were made before the upgrade are only capped until they are annotated.

A tester showed what that means with no upgrade step: a booked reserve gave 2.4 kW of 31.5. Keeping the old rule for pods with no annotation would have spared the step, and kept the bug for every pod that the policy has not seen. The changelog has the step instead.
