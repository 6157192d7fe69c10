"""A leader's long steps."""

from tests.control.simulated import Simulated
from wattlease_lab.backends.simulated import floods
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import Flood

LONG_STEP_S = 0.84
"""A round at 240,000 servers with sliced jobs. Taking in a change at 498,000 is longer."""
STARVED = 50
"""How many times longer an answer takes on a machine that the flood itself has filled."""


def test_a_leader_outlasts_a_step_as_long_as_those_of_a_very_large_site():
    site = Simulated(warm_up_s=25)
    term = site.leader.core.node.term
    site.leader.compute(LONG_STEP_S)
    site.world.run_for(3)
    assert site.leader.core.node.term == term


def test_a_leader_on_starved_cores_outlasts_a_flood_of_reads():
    site = Simulated()
    term, clients = site.leader.core.node.term, Clients(site.cluster, lambda _: None)
    floods.begin(site.cluster, clients, Flood(site.world.t_s, for_s=3, clients=30))
    for controller in site.cluster.controllers:
        controller.cost_s = lambda answer: STARVED * floods.cost_s(answer)
    site.world.run_for(8)
    assert site.leader.core.node.term == term
