"""A pod that also has another gate keeps ours until that one is gone, even after the event, with
the gate open.

Volcano's queue gate has the same rule: it is taken off only when it is the pod's last. So neither
ever goes. A loop here stands in for Volcano, by that one rule. In the control the pod is made
before the event, and so has only the other gate.
"""

import time

import rig
from rig import say

THEIRS = [{"name": "scheduling.volcano.sh/queue-allocation-gate"}]


def story():
    with rig.site() as it:
        it.fill(it.nodes[:8])
        it.settle(8)
        both = rig.pod("both", rig.sized("100m", schedulingGates=THEIRS))
        if rig.CONTROL:
            it.send("POST", rig.PODS, both)
        rig.accepted(it.event(0.001, 5))
        time.sleep(2)
        if not rig.CONTROL:
            it.send("POST", rig.PODS, both)
        rig.need(130, lambda: not it.gate(), "the gate did not open")
        say("the gate is open")
        for _ in range(20):
            if (gates := it.pods("both")[0]["spec"].get("schedulingGates")) == THEIRS:
                it.send("PATCH", f"{rig.PODS}/both", {"spec": {"schedulingGates": None}})
            time.sleep(1)
        say("20 s later its gates are", gates)
        return bool(gates)


rig.main(story)
