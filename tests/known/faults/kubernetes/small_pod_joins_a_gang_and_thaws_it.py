"""In an event, a tiny pod joins the gang of a large sliced pod, on another node. The large pod is
thawed.

Each of 12 nodes runs one 56-CPU worker of a run of its own. In the event, nine of the runs each
start a monitor of a tenth of a CPU, on one of the first three nodes. All of these pods allow
slices. In the control the monitors are in no gang.
"""

import time

import rig
from rig import say

KEY = "jobset.sigs.k8s.io/jobset-name"


def story():
    with rig.site() as it:
        for number, node in enumerate(it.nodes):
            worker = rig.pod(f"worker-{number}", rig.sized(56, nodeName=node))
            worker["metadata"]["labels"] = {KEY: f"run-{number}"}
            it.send("POST", rig.PODS, worker)
        first = sorted(it.nodes)[:3]
        rig.kubectl("label", "node", *first, "pool=first")
        it.settle(len(it.nodes))
        event = rig.accepted(it.event(0.6 * it.offer_mw(), 60))
        time.sleep(12)
        say(f"{it.power_kw():.1f} kW;", it.registrations())
        for number, node in enumerate(it.nodes):
            if node not in first:
                monitor = rig.pod(
                    f"monitor-{number}", rig.sized("100m", nodeSelector={"pool": "first"})
                )
                monitor["metadata"]["labels"] = {} if rig.CONTROL else {KEY: f"run-{number}"}
                it.send("POST", rig.PODS, monitor)
        rig.within(20, lambda: len(it.placed("monitor")) == 9)
        time.sleep(4)
        say(f"{len(it.placed('monitor'))} monitors were granted and placed;", it.registrations())
        return it.is_missed(event)


rig.main(story)
