"""While a small reserve stands, most of a Job's 16 small pods with no CPU limit stay at the gate.

The reserve is a fifth of the offer. Each pod is asked for as a whole server that is never sliced,
and all that wait at once. They allow slices and select one idle node, so they would add to the
reserve. In the control they are 16 Jobs of one pod each, which all start.
"""

import time

import rig
from rig import say


def story():
    with rig.site() as it:
        it.fill(it.nodes[:11])
        it.settle(11)
        rig.accepted(it.reserve(0.2 * it.offer_mw()))
        time.sleep(2)
        spec = rig.sized("100m", limit=False, nodeSelector={"kubernetes.io/hostname": it.nodes[-1]})
        for number in range(16 if rig.CONTROL else 1):
            pods = 1 if rig.CONTROL else 16
            rig.create(rig.job(f"sweep-{number}", spec, parallelism=pods, completions=pods))
        rig.within(75, lambda: len(it.placed("sweep")) == 16)
        it.adapter_said("not_granted", "let_through", "step_failed", last=2)
        say(
            f"{it.gated('sweep')} of 16 pods are gated; fault: {it.client.status().scheduler_fault}"
        )
        return it.gated("sweep") > 0


rig.main(story)
