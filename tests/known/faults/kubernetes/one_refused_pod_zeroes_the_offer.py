"""One pod whose gate cannot be taken off keeps the gate closed and the offer at 0 after the event,
and delays the other pods.

While pods wait at the gate, the site gets a policy that pods must have an `owner` label. It covers
updates, as such policies usually do, and one waiting pod has no such label. In the control that pod
has the label too.
"""

import time

import rig
from rig import say

API = "admissionregistration.k8s.io/v1"
RULE = {
    "apiGroups": [""],
    "apiVersions": ["v1"],
    "resources": ["pods"],
    "operations": ["CREATE", "UPDATE"],
}


def owned(name, cpus, owner=True):
    new = rig.pod(name, rig.sized(cpus))
    new["metadata"]["labels"] = {"owner": "ada"} if owner else {}
    return new


def story():
    with rig.site() as it:
        it.fill(it.nodes[:8])
        it.settle(8)
        event = rig.accepted(it.event(0.97 * it.offer_mw(), 15))
        time.sleep(3)
        it.send("POST", rig.PODS, owned("odd", 60, owner=rig.CONTROL))
        spec = {"matchConstraints": {"resourceRules": [RULE]}}
        spec["validations"] = [
            {"expression": "object.metadata.?labels.?owner.hasValue()", "message": "name an owner"}
        ]
        rig.create(
            {
                "apiVersion": API,
                "kind": "ValidatingAdmissionPolicy",
                "metadata": {"name": "owner"},
                "spec": spec,
            }
        )
        spec = {"policyName": "owner", "validationActions": ["Deny"]}
        rig.create(
            {
                "apiVersion": API,
                "kind": "ValidatingAdmissionPolicyBinding",
                "metadata": {"name": "owner"},
                "spec": spec,
            }
        )
        for number in range(3):
            it.send("POST", rig.PODS, owned(f"good-{number}", 50))
        time.sleep(3)
        if (it.gated("odd"), it.gated("good")) != (1, 3):
            raise RuntimeError("set-up: the pods were let through in the event")
        time.sleep(max(event.end.timestamp() - time.time(), 0) + 25)
        it.send("POST", rig.PODS, owned("good-later", "100m"))
        rig.within(70, lambda: len(it.placed("good")) == 4)
        it.adapter_said("step_failed", last=1)
        say(
            f"{time.time() - event.end.timestamp():.0f} s after the event: {it.gated('good')} of 4 good pods are gated;",
            f"gate={it.gate()!r}",
        )
        say(f"offer {it.offer_mw() * 1e3:.1f} kW; fault: {it.client.status().scheduler_fault}")
        return it.gated("good") > 0 or it.offer_mw() < 0.005


rig.main(story)
