"""After a firing, a reserve reads armed only once it can be delivered again."""

import pytest

from tests.control.events.test_reserves import take_offer
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers
from wattlease.model import api


def until_armed(live):
    while (view := live.ask(api.GetReserve("r"))).state != "armed":
        assert live.world.t_s < 400
        live.wait(0.1)
    return view, live.world.t_s - live.seconds(view.firings[-1].released_at)


@pytest.mark.parametrize(
    ("share", "deadline_s", "hold_s", "ramp_mw_per_s"),
    [(1, 1, 8, 1), (1, 1, 2, 0.02), (0.7, 1, 12, 0.02), (0.7, 10, 12, 0.02)],
)
def test_it_is_delivered_again_as_soon_as_it_reads_armed(share, deadline_s, hold_s, ramp_mw_per_s):
    live = LiveSite(layout={"ramp_mw_per_s": ramp_mw_per_s})
    take_offer(live, "r", share, deadline_s=deadline_s, hold_s=hold_s)
    live.wait(2)
    assert_delivers(live, "r")
    view, after_s = until_armed(live)
    assert_delivers(live, "r")
    assert after_s < view.recovery_s


def test_one_that_leaves_enough_load_is_armed_at_its_release():
    live = LiveSite()
    take_offer(live, "r", 0.3)
    live.wait(2)
    assert_delivers(live, "r")
    assert until_armed(live)[1] < 0.5
    assert_delivers(live, "r")


def test_one_that_is_called_whenever_it_reads_armed_leaves_another_whole():
    live = LiveSite()
    take_offer(live, "r", 0.25, deadline_s=2, hold_s=12)
    take_offer(live, "other", 0.95, deadline_s=2, hold_s=12)
    live.wait(2)
    for _ in range(2):
        assert_delivers(live, "r")
        until_armed(live)
    live.ask(api.CallReserve("r", "last"))
    live.wait(10)
    assert_delivers(live, "other")
