# Beside Kubernetes

**Problem.** Pods were stray load, which only caps can move. Trials on Kubernetes 1.34, each run once with a small slicer, showed that slices work on pods, and what they break:

| under slices of 0.57 s in 2.2 s | |
| --- | --- |
| a startup probe, for a boot of 12 s | killed at 29 s, again and again |
| an HTTP liveness probe with the default timeout of 1 s | killed if its period is 2, 9 or 20 s. The default of 10 s survives by luck. With a timeout of 2 s, none of 144 failed |
| an exec probe that needs 0.7 s | 8 of 8 failed |
| a deletion with 30 s of grace, and a save of 10 s | the save was cut short |
| `activeDeadlineSeconds` | runs on. A Job's can be raised, and a pod's cannot |
| a gloo gang, in step and 1.1 s apart | 14 and 0.2 steps a second, of 50 |
| a slicer that dies in a stop | nothing else ever thaws the pod |

## Who decides which pods are stopped

| option | |
| --- | --- |
| the adapter names each pod, as for Slurm | 50 entries a second. With the adapter or the leader dead, a deleted pod stays sliced through its grace |
| the agent watches its node's pods | A dead agent does the same |
| **each of the two slicers watches them** | They already outlive everything else. It costs two watches a node, and each has to parse a kubeconfig |

So the log holds only namespaces, and the gangs that a node must leave alone for a reason that it cannot see. A restart shows in the pod's own cgroup, so it is noticed with no API server too.
The client is the standard library's, with PyYAML. The official one would have saved about 250 lines, but it would be loaded in two processes on every node, and it builds every field of every pod. I did not measure it.

## The gate

A `NoSchedule` taint also holds system pods, `suspend` covers only Jobs and deletes running pods, and a webhook needs a certificate and a service, and with its server dead lets no pod be made at all.
An admission policy adds a scheduling gate inside the API server. Its switch is a ConfigMap, so the adapter needs no right to policies.

| when it is closed | |
| --- | --- |
| always | Nothing has to wait for it, but dead adapters stop every start on a day with no event |
| after an acceptance, as Slurm's holds are made | Pods get past in between, and there is no prolog to catch them |
| **before an acceptance, which waits for it** | The leader sheds at once, and logs the answer when the adapter reports the gate closed. The adapter asks five times a second, from a thread of its own |

It is opened in two steps: the adapter first reports it open, and opens it only if that answer has no hold either. Otherwise an event could be accepted on the word of a gate that had just gone.

A start that shares a server used to be judged as if it cost the largest gang all its slices, which would let few pods in under any deep event. A pod is now asked for by its share of a server, spread thinly over all sliced servers, since that costs most.

## Deleted pods

At first a deleted pod was thawed, because its save comes first, and offers set 5% aside for that. In the simulator, thawing a third of a site's pods missed an event that had taken the whole offer.
Two promises met here: the grid's, and the pod's time to save. Kubernetes lets nobody lengthen the grace period of a pod that exists.

| option | |
| --- | --- |
| Set the largest gang aside in each offer | Two deletions, or `kubectl delete jobs --all`, still miss the event. A site with one large gang offers little. |
| Thaw only when the leader finds room | With the whole offer taken there is none, and the save is cut short. |
| Refuse every deletion in an event | A reserve keeps the gate closed for weeks. |
| **Lend the time when the pod is created, and never thaw for a deletion** | Chosen. It holds for any number of deletions, with every daemon of ours dead. |

It costs two things. A pod that ignores `SIGTERM` takes 124 s to go, not 30. The adapter could shorten that again outside events, but only with the right to delete pods, which it is better without.
And pods from before the policy are only capped, until they are annotated or replaced.

The same miss had three more ways in, all from reading the code. A gang whose peer has gone becomes unready, or crashes and restarts, and both thawed it. Now only a restart that a probe times is thawed,
and a gang with such a probe is never counted on for slices. And a pod that is deleted by force vanishes from the API server while it still runs, so a slicer keeps hold of its cgroup.

Lone pods were still thawed when they restarted against a probe, and any pod when its kubelet ended it. [Sliced for life](pods-sliced-for-life.md) ends that, and with it the rules above for restarts and for gangs with probes.

## Pods that already wait for a node

A gate can be added only as a pod is created. So a backlog from before the gate closed started unasked, as soon as a node had room. A busy cluster always has one, and a large gang that ended in a deep event would be replaced at once by load that no offer had counted.

| option | |
| --- | --- |
| A taint, which granted pods tolerate | It needs the right to patch nodes, holds other namespaces' pods too, and a blanket toleration passes it. |
| Take the whole backlog out of every offer | A long queue would leave nothing to offer. |
| Refuse every binding but those of granted pods | A binding does not show its pod, so DaemonSets' pods would wait for the adapter too. |
| **Refuse the bindings of pods that the adapter lists** | Chosen. It needs no new right, and the list is written in the same patch that closes the gate. |

With 20,000 placed pods and 50 changes a second, the adapter took 41% of its core before this and 44% after, one run each. Earlier runs had 37% and 43%, and one slow amendment of 8 s. A long backlog was not measured.

The refusal also tells the adapter which pods have found a node, so it asks the leader only for those. The scheduler tries such a pod again within 10 s. A held pod of high priority can still preempt others before it is refused.

## Pods of other namespaces

Only the namespaces that had opted in were gated. A pod of any other that took half of a throttled node took that half out of a standing reserve, with default settings and no fault.

| option | why, or why not |
| --- | --- |
| Set aside what such pods could take | Nothing bounds it but the free CPUs, and a pod with no limit also takes those that the throttle frees. There would be no offer left |
| Set aside what each namespace's `ResourceQuota` allows | Few clusters have one in every namespace, and a new namespace has none |
| Refuse their bindings, as for held pods | It needs no new right. But the adapter can list a pod only after it has seen it, and the scheduler binds sooner |
| **Gate every namespace, but for those listed as `ungated`** | Chosen. Slurm's holds cover every user too |

It costs two things. The adapter needs the right to patch every pod, which a policy narrows to removing our own gate. And with a promise standing and every adapter dead, a web service's new pod now waits like a batch job's.

Gating everything showed one more fault. A pod whose selector matched no node of the site was counted as if it could land on any, even when it plainly matched nodes outside the site. It now needs no grant.
