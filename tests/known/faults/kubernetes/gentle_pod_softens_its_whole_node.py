"""A reserve stands. Lone pods of a tenth of a CPU, from a namespace with gentler slices, are
granted.

The namespace has the manual's `least_run = 0.5, longest_stall_s = 1`. Each node that gets one is
registered again with that pattern for all its pods, and the reserve falls short. In the control the
same pods are in the usual namespace.
"""

import time

import rig
from rig import say


def opt_in(_):
    rig.kubectl("create", "namespace", "mpi")
    role = "--clusterrole=wattlease-opt-in", "--serviceaccount=wattlease:adapter"
    rig.kubectl("create", "rolebinding", "wattlease", *role, "--namespace=mpi")


def story():
    namespaces = {"batch": {}, "mpi": {"least_run": 0.5, "longest_stall_s": 1}}
    with rig.site(namespaces=namespaces, before_adapter=opt_in) as it:
        it.fill(it.nodes)
        it.settle(len(it.nodes))
        mw = 0.8 * max(x.firm_mw for x in it.client.reserve_offer().firm if x.deadline_s <= 10)
        rig.accepted(it.reserve(mw))
        time.sleep(2)
        path = rig.PODS if rig.CONTROL else rig.PODS.replace("batch", "mpi")
        for node in it.nodes:
            it.send(
                "POST",
                path,
                rig.pod(
                    f"tiny-{node}", rig.sized("100m", nodeSelector={"kubernetes.io/hostname": node})
                ),
            )
        rig.within(40, lambda: len(it.placed("tiny")) == 12)
        time.sleep(25)
        gentle = sum(x.spec.least_run == 0.5 for x in it.client.jobs(state="running").items)
        say(
            f"{len(it.placed('tiny'))} tiny pods were granted; {gentle} nodes now have least_run 0.5"
        )
        before, _ = it.watch(0, time.time() + 3)
        it.client.call_reserve("reserve")
        mean, peak = it.watch(time.time() + 10, time.time() + 28)
        time.sleep(7)
        say(f"owed {mw * 1e3:.1f} kW from {before:.1f}; true mean {mean:.1f}, peak {peak:.1f}")
        say(str(it.client.reserve("reserve").firings)[:600])
        return peak > 1.03 * (before - mw * 1e3)


rig.main(story)
