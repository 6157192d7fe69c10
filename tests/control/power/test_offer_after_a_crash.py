"""A meter that is slower than rated still shows a job that has gone. That voids no offer."""

import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


@pytest.mark.parametrize("lag_s", [1.0, 1.5])
@pytest.mark.parametrize("after_s", [0.1, 0.4, 0.7])
def test_an_offer_stands_though_jobs_end_under_slow_meters(lag_s, after_s):
    physics = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0, true_meter_lag_s=lag_s)
    live = LiveSite(19, physics=physics, jobs=(JobGroup("work", 19, pausable=False),))
    terms = live.fixed()
    live.end_jobs(5)
    live.wait(after_s)
    offer_mw = live.event("?", 12, drop_mw=99, **terms).feasible_mw
    assert offer_mw > 0
    live.wait(0.8)
    live.assert_kept(live.event("e", 12, hold_s=10, drop_mw=offer_mw, **terms))
