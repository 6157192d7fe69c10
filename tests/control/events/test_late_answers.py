"""A firing gives no more if servers obey its trigger at once, but their answers are slow."""

import pytest

from tests.control.events.test_reserves import book, highest_mw
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 40


def deepest_drop_mw(slowest_s):
    """The answers to the trigger arrive evenly, the last of them after `slowest_s`."""
    live = LiveSite(SERVERS, jobs=(JobGroup("work", SERVERS, pause="default"),))
    cluster, before_mw = live.cluster, live.power_mw()
    book(live, "r", 0.35 * before_mw)
    live.wait(3)
    relays, since = frozenset(relay.name for relay in cluster.relays), live.world.calendar()
    cluster.network.conditions += [
        NetworkConditions(node=x.name, receivers=relays, distance_s=slowest_s * (1 - n / SERVERS))
        for n, x in enumerate(cluster.servers)
    ]
    live.send(api.CallReserve("r", "call"))
    live.wait(0.6)
    cluster.network.conditions.clear()
    live.wait(5)
    return before_mw - live.window_mw(since, live.world.calendar()).min()


@pytest.mark.slow
def test_answers_that_take_up_to_800_ms_make_a_firing_no_deeper():
    assert max(deepest_drop_mw(0.6), deepest_drop_mw(0.8)) < 1.03 * deepest_drop_mw(0.0)


@pytest.mark.slow
def test_servers_that_never_answer_a_trigger_are_made_up_for_even_past_the_budget():
    live = LiveSite(SERVERS)
    cluster, before_mw = live.cluster, live.power_mw()
    book(live, "r", mw := 0.3 * before_mw)
    live.wait(3)
    cluster.network.conditions += [
        NetworkConditions(node=server.name, loss=1.0) for server in cluster.servers[::3]
    ]
    live.send(api.CallReserve("r", "call"))
    live.wait(2.5)
    assert highest_mw(live, 3) < before_mw - 0.95 * mw
