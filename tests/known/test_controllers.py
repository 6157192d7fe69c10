"""A leader's long steps, and a rollback that meets the raise of the format."""

from tests.control.simulated import Simulated
from tests.formats.rollout import LATER
from tests.formats.test_raising import SETTLE_S, Upgrading
from tests.known.marks import known, require
from wattlease.model.release import THIS
from wattlease_lab.backends.simulated import floods
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import Flood

LONG_STEP_S = 0.84
"""A round at 240,000 servers with sliced jobs. Taking in a change at 498,000 is longer."""
STARVED = 50
"""How many times longer an answer takes on a machine that the flood itself has filled."""


@known("heartbeats are sent from the loop that does the leader's work")
def test_a_leader_outlasts_a_step_as_long_as_those_of_a_very_large_site():
    site = Simulated()
    term = site.leader.core.node.term
    site.leader.compute(LONG_STEP_S)
    site.world.run_for(3)
    assert site.leader.core.node.term == term


@known("a lane's share bounds its mean cost, and not that of one answer")
def test_a_leader_on_starved_cores_outlasts_a_flood_of_reads():
    site = Simulated()
    term, clients = site.leader.core.node.term, Clients(site.cluster, lambda _: None)
    floods.begin(site.cluster, clients, Flood(site.world.t_s, for_s=3, clients=30))
    for controller in site.cluster.controllers:
        controller.cost_s = lambda answer: STARVED * floods.cost_s(answer)
    site.world.run_for(8)
    assert site.leader.core.node.term == term


@known("the leader's word of a daemon can be `lease_s` old")
def test_a_daemon_that_is_rolled_back_before_the_last_is_upgraded_holds_the_format_back():
    site = Upgrading()
    rolled_back, last = site.one("stores"), site.one("relays").name
    for name in site.rollout.processes:
        site.rollout.install(name, THIS if name == last else LATER)
    site.world.run_for(SETTLE_S)
    require(site.rollout.raised_at is None, "the format has been raised already")
    rolled_back.kill()
    site.rollout.installed[rolled_back.name] = THIS
    site.world.after(3, rolled_back.revive)
    site.install(LATER, last)
    assert not site.rollout.refusals
