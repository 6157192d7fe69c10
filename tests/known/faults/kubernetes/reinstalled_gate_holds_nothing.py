"""After `kubectl delete -f` and `kubectl apply -f` of the policies, the gate reads closed and holds
nothing.

Kubernetes stops following a built-in paramKind (here ConfigMap) once no binding names it, until the
API server restarts. The adapter looks only for the policy objects, so it reports no fault, and an
event is accepted on the gate's word. Pods that allow no slices then start on the idle nodes. The
control installs the policies once.
"""

import time

import rig
from rig import say


def reinstall():
    files = "-f", f"{rig.MANIFESTS}/gate.yaml", "-f", f"{rig.MANIFESTS}/grace.yaml"
    time.sleep(3)
    if not rig.CONTROL:
        rig.kubectl("delete", *files)
        time.sleep(3)
    rig.kubectl("apply", *files)


def story():
    with rig.site(servers=16) as it:
        reinstall()
        it.fill(it.nodes[:10])
        time.sleep(10)
        if fault := it.client.status().scheduler_fault:
            say("status gives the cause:", fault)
            return False
        it.settle(10)
        event = it.event(0.9 * it.offer_mw(), 40)
        if event.result != "accepted":
            return False
        time.sleep(10)
        say(f"the gate is closed to {it.gate()!r}; fault: {it.client.status().scheduler_fault}")
        for number in range(6):
            late = rig.pod(f"late-{number}", rig.sized(56))
            late["metadata"]["annotations"] = {"wattlease/pause": "never"}
            it.send("POST", rig.PODS, late)
        time.sleep(8)
        it.adapter_said("let_through", "step_failed")
        say(f"of 6 new pods, {it.gated('late')} are gated and {len(it.placed('late'))} run")
        return it.is_missed(event)


rig.main(story)
