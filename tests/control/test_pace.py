"""A grid request goes before the leader's rounds, and cannot stop them."""

from tests.control.live import LiveSite
from tests.control.simulated import Simulated
from wattlease.model import api


def test_no_round_begins_while_a_quorum_confirms_a_grid_request():
    site = Simulated()
    leader = site.leader.core.leader
    seen = leader.latest
    while leader.latest is seen:
        site.world.run_for(0.001)
    site.world.run_for(0.198)
    seen, rounds, sample = leader.latest, [], leader.power_recorder.trace
    leader.power_recorder.trace = lambda now: (rounds.append(now), sample(now))
    site.cluster.network.cut.update(
        x.name for x in site.cluster.controllers if x is not site.leader
    )
    site.send(api.SubmitEvent(api.EventRequest("e", 1, 10, drop_mw=0.005)))
    site.world.run_for(0.05)
    assert (leader.latest is seen, rounds) == (True, [])


def test_rounds_go_on_through_a_stream_of_short_events():
    live = LiveSite()
    rounds, trace = [], live.leader.power_recorder.trace
    live.leader.power_recorder.trace = lambda now: (rounds.append(now), trace(now))
    for number in range(100):
        live.send(
            api.SubmitEvent(api.EventRequest(f"e{number}", 1, 5, drop_mw=0.0005 * (number + 1)))
        )
        live.wait(0.03)
    assert len(rounds) >= 6
