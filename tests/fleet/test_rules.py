"""Each rule of the protocol is needed: one schedule keeps the promise with it, and not without."""

from collections import Counter

import pytest

from tests.fleet.live import LiveFleet
from tests.fleet.planted import WEAKENED
from wattlease.model import api
from wattlease_lab.backends.simulated.network import NetworkConditions


def hold_back(fleet, sent_for_s, until_s):
    """What the leader sends to the sites in the next moment arrives only `until_s` from now."""
    late = NetworkConditions(
        node=fleet.fleet.leader().name,
        receivers=frozenset(fleet.fleet.sites),
        held_until=fleet.world.now + until_s,
    )
    fleet.fleet.network.conditions.append(late)
    fleet.world.after(sent_for_s, fleet.fleet.network.conditions.remove, late)


def a_site_is_cut_off(fleet):
    fleet.accepted(drop_mw=0.06, hold_s=600)
    fleet.cut(0)


def the_acceptance_commits_under_a_successor(fleet):
    request, leader = fleet.request(drop_mw=0.06, hold_s=600), fleet.fleet.leader()
    fleet.send(request)
    fleet.wait(0.03)
    fleet.fleet.network.blocked += Counter((it.name, leader.name) for it in fleet.fleet.controllers)
    fleet.wait(0.45)
    for site in range(3):
        fleet.cut(site)
    fleet.wait(3)


def a_first_share_arrives_after_its_amendment(fleet):
    hold_back(fleet, 0.1, 6)
    fleet.accepted(drop_mw=0.03, hold_s=600)
    assert fleet.ask(api.AmendEvent("e", 1, drop_mw=0.08)).accepted
    for site in range(3):
        fleet.cut(site)


def the_leader_dies_as_it_eases(fleet):
    fleet.accepted(drop_mw=0.08, hold_s=600)
    fleet.send(api.AmendEvent("e", 1, drop_mw=0.02, hold_s=700))
    fleet.wait(0.05)
    fleet.fleet.leader().kill()
    for site in range(3):
        fleet.cut(site)


def a_release_of_undecided_holds_arrives_late(fleet):
    request = fleet.request(limit_mw=0.135, deadline_s=13, hold_s=600)
    fleet.send(request)
    fleet.wait(0.05)
    fleet.fleet.leader().kill()
    fleet.wait(2.9 - fleet.ask(api.GetStatus()).led_s)
    sites = fleet.fleet.leader().core.leader.sites
    ask, late = sites.ask, []
    sites.ask = lambda it, *rest: (
        late.append((it, *rest)) if isinstance(it, api.SetShare) else ask(it, *rest)
    )
    fleet.wait(1.3)
    sites.ask = ask
    assert late and fleet.ask(request).result == "accepted"
    for question in late:
        ask(*question)
    for site in range(3):
        fleet.cut(site)


SCHEDULES = {
    "a hold expires while in doubt": a_site_is_cut_off,
    "release on a timeout": the_acceptance_commits_under_a_successor,
    "shares have no version": a_first_share_arrives_after_its_amendment,
    "loosen before the commit": the_leader_dies_as_it_eases,
    "trust what a site lists": a_release_of_undecided_holds_arrives_late,
}


@pytest.mark.parametrize("weakened", [False, True])
@pytest.mark.parametrize("rule", WEAKENED)
def test_the_sites_logs_meet_the_target_unless_the_rule_is_weakened(rule, weakened):
    """Each schedule ends with links cut, since no message after an acceptance may be needed."""
    fleet = LiveFleet(**WEAKENED[rule] if weakened else {})
    SCHEDULES[rule](fleet)
    fleet.wait(8)
    event = fleet.ask(api.GetEvent("e"))
    assert event.result == "accepted"
    assert (fleet.held_mw(event.due) > event.target_mw) == weakened
