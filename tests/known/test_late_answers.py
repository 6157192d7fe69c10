"""A firing gives too much if servers obey its trigger at once, but their answers are slow."""

import pytest

from tests.control.events.test_reserves import book
from tests.control.live import LiveSite
from tests.known.marks import known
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
@known("the governor waits only 0.4 s for the answers, and then sheds for the rest again")
def test_answers_that_take_up_to_600_ms_make_a_firing_no_deeper():
    assert deepest_drop_mw(0.6) < 1.03 * deepest_drop_mw(0.0)
