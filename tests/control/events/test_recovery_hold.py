"""A firing is held for its time after the frequency is back, whoever forgets when that was."""

import pytest

from tests.control.events.test_reserves import book, highest_mw
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import GridSettings

pytestmark = [pytest.mark.full, pytest.mark.virtual]
MW, FALL_S, BACK_S, RECOVERED_S = 0.02, 15, 27, 30


def until(live, t_s):
    live.wait(t_s - live.world.t_s)


def restart(live, node):
    node.kill()
    live.wait(0.5)
    node.revive()
    live.wait(3)


def firing(live):
    [only] = live.ask(api.GetReserve("r")).firings
    return only


@pytest.fixture
def live():
    corners = (FALL_S, 50), (FALL_S + 0.5, 49.7), (BACK_S - 0.1, 49.7), (BACK_S + 0.2, 50)
    live = LiveSite(grid=GridSettings(frequency=corners))
    answer = book(live, "r", MW, hold_s=5, trigger_hz=49.8, recovered_s=RECOVERED_S)
    assert answer.result == "accepted"
    return live


@pytest.mark.parametrize("one_is_stale", [False, True])
def test_the_hold_outlasts_all_who_heard_the_last_low_frequency(live, one_is_stale):
    before_mw, (first, *others) = live.power_mw(), live.cluster.relays
    if one_is_stale:
        until(live, FALL_S + 3)
        live.cluster.network.cut[first.name] += 1
    until(live, BACK_S + 1)
    live.cluster.network.cut.clear()
    for relay in others if one_is_stale else live.cluster.relays:
        restart(live, relay)
    restart(live, live.cluster.leader())
    assert highest_mw(live, BACK_S + RECOVERED_S - live.world.t_s) < before_mw - 0.95 * MW
    live.wait(20)
    assert firing(live).verdict == "kept"


def test_one_failover_after_another_does_not_prolong_it_for_ever(live):
    until(live, BACK_S + 1)
    while live.world.t_s < BACK_S + RECOVERED_S + 15:
        restart(live, live.cluster.leader())
    assert live.ask(api.GetReserve("r")).state != "firing"
