"""A firing gives no more if servers obey its trigger at once, but their answers are slow."""

import pytest

from tests.control.events.test_reserves import book, highest_mw
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 40


def deepest_drops_mw(slowest_s):
    """The answers to the trigger arrive evenly, the last of them after `slowest_s`.

    Gives the drop that the leader knows to be ordered, and the deepest that the plant shows.
    """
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
    live.world.after(0.6, cluster.network.conditions.clear)
    lowest_w = live.leader.latest.cap_w.copy()
    for _ in range(280):
        live.wait(0.02)
        lowest_w = lowest_w.clip(max=live.leader.latest.cap_w)
    ordered_mw = live.leader.latest.draws.running_w(lowest_w).sum() / 1e6
    return before_mw - ordered_mw, before_mw - live.window_mw(since, live.world.calendar()).min()


@pytest.mark.slow
def test_answers_that_take_up_to_800_ms_make_a_firing_no_deeper():
    prompt, late, latest = map(deepest_drops_mw, (0.0, 0.6, 0.8))
    assert max(late[0], latest[0]) < 1.03 * prompt[0]
    # The caps go on falling until the surplus is given back, which waits for the last answers.
    assert late[1] < 1.03 * prompt[1] and latest[1] < 1.06 * prompt[1]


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
