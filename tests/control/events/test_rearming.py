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


def call_while_recovering(live, times, after_s=0.0):
    for number in range(times):
        live.ask(api.CallReserve("r", f"call {number}"))
        live.wait(3)
        while live.ask(api.GetReserve("r")).state == "firing":
            live.wait(0.1)
        live.wait(after_s)
    view = live.ask(api.GetReserve("r"))
    assert view.state == "recovering"
    live.ask(api.CallReserve("r", "last"))
    return view


def beside_another(grid=None, **terms):
    live = LiveSite(layout={"ramp_mw_per_s": 0.02}, grid=grid)
    take_offer(live, "r", 0.25, deadline_s=2, hold_s=12, **terms)
    take_offer(live, "other", 0.95, deadline_s=2, hold_s=12)
    live.wait(2)
    return live


@pytest.mark.parametrize(
    ("times", "after_s", "leader_dies"), [(1, 0, False), (4, 0, False), (2, 1, True)]
)
def test_one_that_is_called_while_it_recovers_leaves_another_whole(times, after_s, leader_dies):
    live = beside_another()
    view = call_while_recovering(live, times, after_s)
    live.wait(3)
    if leader_dies:
        live.cluster.leader().kill()
    live.wait(9)
    held_mw = live.window_mw(live.world.calendar(-9), live.world.calendar())
    assert_delivers(live, "other")
    live.wait(8)
    own, other = (live.ask(api.GetReserve(name)).firings for name in ("r", "other"))
    assert held_mw.max() <= own[0].baseline_mw - own[0].owed_mw
    assert view.left_mw < view.request.mw == own[-1].owed_mw
    assert (own[0].verdict, own[-1].verdict, other[0].verdict) == ("kept", "short", "kept")


def test_the_other_does_not_answer_for_what_is_held_back():
    live = beside_another()
    call_while_recovering(live, 2, 3)
    live.wait(4)
    assert_delivers(live, "other")
    live.wait(8)
    assert live.ask(api.GetReserve("other")).firings[0].verdict == "kept"


def test_it_leaves_whole_one_whose_period_is_about_to_begin():
    live = LiveSite(layout={"ramp_mw_per_s": 0.02})
    take_offer(live, "r", 0.25, deadline_s=2, hold_s=12)
    take_offer(live, "other", 0.95, from_s=26, deadline_s=2, hold_s=12)
    live.wait(2)
    call_while_recovering(live, 1)
    live.wait(12)
    assert_delivers(live, "other")


def test_it_recovers_for_as_long_as_another_firing_keeps_its_depth():
    live = LiveSite()
    take_offer(live, "long", 0.2, hold_s=120)
    take_offer(live, "r", 0.9, hold_s=15)
    live.wait(2)
    live.ask(api.CallReserve("r", "first"))
    live.wait(13)
    live.ask(api.CallReserve("long", "meanwhile"))
    until_armed(live)
    assert_delivers(live, "r")
