"""A new leader does not take the reading of a throttled server for a new order."""

import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.slow
@pytest.mark.parametrize("killed_s", [9.0, 10.5])
def test_an_event_is_shown_kept_though_its_leader_dies_as_the_window_opens(killed_s):
    live = LiveSite(40, jobs=(JobGroup("work", 40, pause="default"),))
    live.wait(12)
    event = live.take_offer("e", 10, hold_s=8)
    live.wait(killed_s)
    live.cluster.leader().kill()
    live.assert_kept(event)
