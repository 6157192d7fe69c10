# A pod that is sliced stays sliced

**Problem.** Offers counted on a pod's slices, and its node then thawed it whenever slices might kill it: as it first started, as it restarted against a probe, and when its kubelet ended it.
Offers set 5% aside for all of that. With the pods of 8 simulated servers in 24 thawed, power peaked 19% over the target of an event that had taken the whole offer. One bad push that crashes every replica of a Deployment would do it.

The cause is that a promise rested on a pod's *status*, which anybody can change at any time. So the rule is now that `objection` reads only what a pod was created with. What can still be edited is guarded while the gate is closed.

| option | |
| --- | --- |
| A larger allowance | Every replica can crash at once, so only 100% is safe. |
| Count on no pod that has a startup or liveness probe | Safe, but no such pod is ever sliced, and one with no limit on CPUs takes away its whole node's gain. It is what now happens to a pod that was not lent its time. |
| Let a few restart at a time at full speed, and hold the rest | The kubelet starts the probe's clock, and we cannot hold that. |
| Leave them sliced | A start of 12 s was killed at 29 s, again and again. |
| **Lend the time when the pod is created** | Chosen. It is what deletions already did, and it holds with every daemon of ours dead. |

A startup probe gets more tries, and not a later first try, so a quick start is ready as soon as before. For a container with only a liveness probe I thought of adding a startup probe.
That would hold back readiness by up to a period on every start, so the liveness probe begins later instead. The cost is that a container which hangs as it starts is restarted about four times later.

On real kubelets, three containers that start in 10 s, and whose probes allowed 25 s, each took 37 s in slices and were not killed. Power peaked at 96.9% of the target.

It also gains something. Gangs with probes used never to be sliced, and now are. The slicer's look into each pod's cgroup for restarted containers has gone.

## The same miss by other ways

All found by reading, by asking what else could change the answer for a running pod.

| way | now |
| --- | --- |
| A node whose login was refused thawed every pod, lest it miss a deletion. Deletions had stopped thawing, and this was left over | It goes by what it last heard |
| An owner gives a running pod `activeDeadlineSeconds`, another gang, or a DaemonSet as its owner | Refused while the gate is closed |
| A new pod that allows no slices joins a sliced gang, and was granted only its own share | It is asked for with its whole gang |
| A loan to a Job that had just been deleted got 404, which counted as a refusal | It needs no loan |

## A kubelet's own grace period

This is the one clock that no policy can lengthen. By the kubelet's source, a hard eviction gives a second, and a soft one `evictionMaxPodGracePeriod`, which is 0 by default. So on a default kubelet the thaw bought nothing.
But where an operator has set that, or a graceful shutdown, slices would cut a save short.

| how to learn of it | |
| --- | --- |
| The adapter reads each kubelet's `/configz` | It needs the right to `nodes/proxy`, which also runs commands in any pod. |
| Each node writes it on its Node object | A second channel to the adapter, with stale values to clear, and nodes only read today. |
| A setting alone | Its default would be wrong, silently, for those who most need it. |
| **A setting, which each node checks against its kubelet's files and flags** | Chosen. A node that disagrees never slices, so its stop is never measured and no offer counts on it. |

## Left open

An operator who takes away the adapter's right to patch Jobs in an event still thaws the Jobs that have deadlines. The other choice kills them.
