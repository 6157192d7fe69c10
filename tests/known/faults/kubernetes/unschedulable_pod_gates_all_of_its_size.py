"""While a small reserve stands, one pod that can never be scheduled keeps every pod with the same
CPUs at the gate.

It names a volume claim that does not exist. The others have nodes and power to spare. The control
leaves it out.
"""

import time

import rig
from rig import say


def story():
    with rig.site() as it:
        it.fill(it.nodes[:8])
        if not rig.CONTROL:
            volumes = [{"name": "data", "persistentVolumeClaim": {"claimName": "mistyped"}}]
            it.send("POST", rig.PODS, rig.pod("stuck", rig.sized(1, volumes=volumes)))
        it.settle(8)
        rig.accepted(it.reserve(0.1 * it.offer_mw()))
        time.sleep(2)
        for number in range(3):
            rig.create(rig.job(f"good-{number}", rig.sized(1)))
        rig.create(rig.job("larger", rig.sized(2)))
        rig.within(75, lambda: len(it.placed("good")) == 3)
        say(
            f"pods of 1 CPU: {it.gated('good')} of 3 gated; the pod of 2 CPUs runs: {bool(it.placed('larger'))}"
        )
        say("fault:", it.client.status().scheduler_fault)
        return len(it.placed("good")) < 3


rig.main(story)
