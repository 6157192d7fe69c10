"""A reserve stands. A Job of 12 pods of a tenth of a CPU each is granted, and the scheduler spreads
them.

They are one gang that is too large to slice, so each of their nodes is registered again as `never`,
with all its other pods. The reserve is then called, and falls far short. In the control the same
pods have `wattlease/gang: none`. With the argument `long`, an event that is booked 150 s ahead
takes the reserve's place, and is missed.
"""

import sys
import time

import rig
from rig import say


def story():
    with rig.site() as it:
        it.fill(it.nodes)
        it.settle(len(it.nodes))
        mw = 0.8 * max(x.firm_mw for x in it.client.reserve_offer().firm if x.deadline_s <= 10)
        promise = rig.accepted(it.event(mw, 20, in_s=150) if "long" in sys.argv else it.reserve(mw))
        spread = {
            "maxSkew": 1,
            "topologyKey": "kubernetes.io/hostname",
            "whenUnsatisfiable": "DoNotSchedule",
        }
        spread["labelSelector"] = {
            "matchLabels": {"app": "sweep"}
        }  # Left to itself, the scheduler took 7 nodes.
        sweep = rig.job(
            "sweep",
            rig.sized("100m", topologySpreadConstraints=[spread]),
            parallelism=12,
            completions=12,
        )
        if rig.CONTROL:
            sweep["spec"]["template"]["metadata"]["annotations"] = {"wattlease/gang": "none"}
        rig.create(sweep)
        rig.within(30, lambda: len(it.placed("sweep")) == 12)
        time.sleep(20)
        it.adapter_said("let_through", last=1)
        say(
            f"{len(it.placed('sweep'))} pods on {len(set(it.placed('sweep')))} nodes;",
            it.registrations(),
        )
        if "long" in sys.argv:
            return it.is_missed(promise)
        before, _ = it.watch(0, time.time() + 3)
        it.client.call_reserve("reserve")
        mean, peak = it.watch(time.time() + 10, time.time() + 28)
        time.sleep(7)
        say(f"owed {mw * 1e3:.1f} kW from {before:.1f}; true mean {mean:.1f}, peak {peak:.1f}")
        say(str(it.client.reserve("reserve").firings)[:600])
        return mean > 1.03 * (before - mw * 1e3)


rig.main(story)
