"""A leader's long steps."""

from random import Random

import pytest

from tests.control.simulated import Simulated
from wattlease_lab.backends.simulated import floods
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import Flood

LONG_STEP_S = 0.84
"""A round at 240,000 servers with throttled jobs."""
LONGEST_STEP_S = 1.5
STARVED = 50
"""How many times longer an answer takes on a machine that the flood itself has filled."""


def lapses_on(site):
    return site.leader.core.leader.server_table.readings["lapses"].sum()


def test_a_leader_outlasts_a_step_as_long_as_those_of_a_very_large_site():
    site = Simulated(warm_up_s=25)
    term = site.leader.core.node.term
    site.leader.compute(LONG_STEP_S)
    site.world.run_for(3)
    assert site.leader.core.node.term == term


def test_a_leader_outlasts_the_longest_step_and_no_lease_lapses():
    site = Simulated()
    term, lapses = site.leader.core.node.term, lapses_on(site)
    site.leader.compute(LONGEST_STEP_S)
    site.world.run_for(5)
    assert site.leader.core.node.term == term
    assert lapses_on(site) == lapses


def test_a_leader_outlasts_long_steps_in_a_row_like_the_first_of_a_large_sites_term():
    site, rng = Simulated(), Random(1)
    controller, term = site.leader, site.leader.core.node.term
    leader, sample = controller.core.leader, controller.core.leader.sample

    def slow_sample(*given, **named):
        sample(*given, **named)
        controller.compute(rng.uniform(0.1, 1.2))

    leader.sample = slow_sample
    site.world.run_for(60)
    assert site.leader.core.node.term == term


def test_no_lease_lapses_while_a_leader_that_never_ends_its_step_is_replaced():
    site = Simulated()
    hung, lapses = site.leader, lapses_on(site)
    hung.compute(60)
    site.world.run_for(8)
    assert site.leader is not hung
    assert lapses_on(site) == lapses


@pytest.mark.full
def test_a_leader_outlasts_the_step_of_a_very_large_site_whenever_it_begins():
    site, rng = Simulated(), Random(1)
    term = site.leader.core.node.term
    for _ in range(300):
        site.leader.compute(LONG_STEP_S)
        site.world.run_for(rng.uniform(3, 4))
        assert site.leader.core.node.term == term


def test_a_leader_on_starved_cores_outlasts_a_flood_of_reads():
    site = Simulated()
    term, clients = site.leader.core.node.term, Clients(site.cluster, lambda _: None)
    floods.begin(site.cluster, clients, Flood(site.world.t_s, for_s=3, clients=30))
    for controller in site.cluster.controllers:
        controller.cost_s = lambda answer: STARVED * floods.cost_s(answer)
    site.world.run_for(8)
    assert site.leader.core.node.term == term
