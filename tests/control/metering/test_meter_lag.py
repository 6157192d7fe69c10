"""Throttled servers' readings prove an event kept, whatever their meters' true lag."""

import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


@pytest.mark.slow
@pytest.mark.parametrize("true_lag_s", [0.0, 0.25, 0.85])
def test_an_event_that_was_kept_is_seen_to_be(true_lag_s):
    physics = PhysicsSettings(true_meter_lag_s=true_lag_s)
    live = LiveSite(jobs=(JobGroup("work", 20, pause="default"),), physics=physics)
    live.wait(10)
    live.assert_kept(live.take_offer("e", 2, hold_s=25))
