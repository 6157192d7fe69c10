"""An event that waits for a new leader takes one trip to the servers, and no less than one."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.backends.simulated.network import NetworkConditions

TRIP_S = 0.3


def far_from_its_servers():
    live = LiveSite()
    servers = frozenset(server.name for server in live.cluster.servers)
    live.cluster.network.conditions.append(NetworkConditions(receivers=servers, distance_s=TRIP_S))
    return live


def sent_as_the_leader_dies(live, deadline_s, hold_s):
    """To a survivor. A client that tried the dead one first could come back after the election."""
    live.cluster.leader().kill()
    request = api.EventRequest("e", deadline_s, hold_s, drop_mw=0.02, start=live.world.calendar(0))
    survivor = next(each for each in live.cluster.controllers if each.alive)
    live._clients.ask_once(survivor, api.SubmitEvent(request), lambda _: None)
    return live.ask(api.SubmitEvent(request))


def led_s(live):
    return live.cluster.leader().clock.read() - live.leader.server_table.since


@pytest.mark.parametrize("deadline_s", [2, 10])
def test_its_orders_go_out_before_any_roll_call(deadline_s):
    live = far_from_its_servers()
    event = sent_as_the_leader_dies(live, deadline_s, hold_s=5)
    assert TRIP_S < led_s(live) < 1.5 * TRIP_S
    live.cluster.network.conditions.clear()
    live.assert_kept(event)
    assert live.status().servers.silent == 0


def test_the_relays_word_alone_confirms_nothing():
    live = LiveSite()
    live.cluster.network.cut.update(server.name for server in live.cluster.servers)
    assert sent_as_the_leader_dies(live, 2, hold_s=30).result == "refused"
    assert live.leader.server_table.goes_by_relays and live.snapshot().silent.all()


def test_a_site_that_is_held_down_calls_the_roll_first():
    """Otherwise every paused job would count as running, and far too many more would be paused."""
    live = far_from_its_servers()
    assert live.event("first", 2, drop_mw=0.04).result == "accepted"
    live.wait(5)
    live.cluster.leader().kill()
    assert live.event("e", 2, drop_mw=0.03).result == "accepted"
    assert not live.leader.server_table.goes_by_relays
