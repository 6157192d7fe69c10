"""`left_mw` is never more than a firing gives."""

import pytest

from tests.control.events.test_reserves import SERVERS, take_offer
from tests.control.live import LiveSite
from wattlease.model import api


@pytest.mark.parametrize(("deadline_s", "share"), [(1, 1), (10, 0.7)])
@pytest.mark.parametrize(("after_s", "failover"), [(0, False), (1, True), (8, False)])
def test_while_the_site_ramps_back_from_a_firing(after_s, failover, deadline_s, share):
    live = LiveSite(SERVERS, layout={"ramp_mw_per_s": 0.02})
    mw = take_offer(live, "r", share, deadline_s=deadline_s)
    live.ask(api.CallReserve("r", "first"))
    live.wait(5)
    while live.ask(api.GetReserve("r")).state == "firing":
        live.wait(0.05)
    live.wait(after_s)
    status = live.status()
    left_mw, since = [status.reserves[0].left_mw], live.world.calendar(deadline_s + 0.1)
    assert bool(status.risks) == (left_mw[0] < mw)
    baseline_mw = live.window_mw(live.world.calendar(-10), live.world.calendar(0)).mean()
    live.ask(api.CallReserve("r", "second"))
    if failover:
        live.wait(1)
        live.cluster.leader().kill()
    while live.world.t_s < live.seconds(since) + 7:
        live.wait(0.5)
        left_mw.append(live.ask(api.GetReserve("r")).left_mw)
    assert left_mw.count(None) <= 4 * failover
    left_mw = [each for each in left_mw if each is not None]
    given_mw = max(baseline_mw - live.window_mw(since, live.world.calendar(0)).max(), 0)
    live.wait(15)
    verdict = live.ask(api.GetEvent("r.2")).verdict
    assert 0.95 * max(left_mw) <= given_mw
    assert verdict == "kept" or max(left_mw) < mw


@pytest.mark.parametrize(("ended", "deadline_s"), [(0, 1), (4, 1), (12, 10)])
def test_during_a_firing(ended, deadline_s):
    live = LiveSite(SERVERS)
    mw = take_offer(live, "r", 0.98, deadline_s=deadline_s, hold_s=20)
    live.end_jobs(ended)
    live.wait(30)
    before_mw, left_mw, since = live.power_mw(), [], live.world.calendar(deadline_s + 0.1)
    live.ask(api.CallReserve("r", "c"))
    for _ in range(60):
        left_mw.append(live.ask(api.GetReserve("r")).left_mw)
        live.wait(0.3)
    given_mw = before_mw - live.window_mw(since, live.world.calendar(0)).max()
    assert 0.95 * max(left_mw) <= given_mw
    assert max(left_mw) < mw if ended else min(left_mw[3:]) == mw
