"""A reserve of 2 s stands. Small gangs of tiny pods end, and the reserve is called just then.

Their nodes still run the same large pods, but are let go and registered again, because their unit
has changed. In the control the tiny pods that end are in no gang.
"""

import time
from datetime import UTC, datetime, timedelta

import rig
from rig import say


def story():
    with rig.site() as it:
        it.fill(it.nodes)
        for number, node in enumerate(it.nodes):
            tiny = rig.pod(f"tiny-{number}", rig.sized("100m", nodeName=node))
            tiny["metadata"]["annotations"] = {
                "wattlease/gang": "none" if rig.CONTROL else f"pair-{number // 2}"
            }
            it.send("POST", rig.PODS, tiny)
        it.settle(len(it.nodes))
        mw = round(
            0.8 * max(x.firm_mw for x in it.client.reserve_offer().firm if x.deadline_s <= 2), 4
        )
        now = datetime.now(UTC)
        rig.accepted(
            it.client.book_reserve(
                rig.ReserveRequest("reserve", mw, now, now + timedelta(hours=9), 2, 20)
            )
        )
        time.sleep(5)
        before, _ = it.watch(0, time.time() + 3)
        for number in range(8):
            it.send("PATCH", f"{rig.PODS}/tiny-{number}/status", {"status": {"phase": "Succeeded"}})
        time.sleep(2.5)
        it.client.call_reserve("reserve")
        mean, peak = it.watch(time.time() + 2, time.time() + 6.4)
        time.sleep(22)
        it.adapter_said("let_go", "registered", last=2)
        verdicts = [x.verdict for x in it.client.reserve("reserve").firings]
        say(
            f"owed {mw * 1e3:.1f} kW from {before:.1f}; after the deadline mean {mean:.1f}, peak {peak:.1f}; {verdicts}"
        )
        return peak > 1.03 * (before - mw * 1e3)


rig.main(story)
