"""A catch-up keeps its pace when the leader or the event's terms change."""

import pytest

from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    freeze_agents,
    gentle_site,
    kill,
    largest_change_mw,
    revive,
    silence_all,
)
from wattlease.model import api

pytestmark = pytest.mark.full


either_silence = pytest.mark.parametrize("silence", [freeze_agents, silence_all])


def catching_up(silence=freeze_agents, silent_s=135, back_for_s=10, **tables):
    """Every server falls silent 130 s before the deadline. The rest then takes about 80 s."""
    live = gentle_site(**tables)
    answer = live.event("e", 230, hold_s=200, drop_mw=0.05)
    assert answer.result == "accepted", answer.reason
    live.wait(100)
    silence(live, silent_s)
    live.wait(back_for_s)
    return live, answer


def assert_caught_up(live, answer, within_s):
    live.wait(within_s)
    assert largest_change_mw(live) <= LIMIT_MW
    assert live.power_mw() <= answer.target_mw


def test_a_new_leader_goes_on_with_a_catch_up():
    live, answer = catching_up()
    live.cluster.leader().kill()
    live.wait(25)
    assert largest_change_mw(live) <= LIMIT_MW
    assert live.status().at_risk
    assert_caught_up(live, answer, 65)
    assert not live.leader.ledger.state.memory.catch_ups


@either_silence
def test_so_does_the_term_that_a_site_change_begins(silence):
    live, answer = catching_up(silence, changeable=True)
    assert live.apply(ramp_mw_per_min=1.005 * LIMIT_MW).applied
    assert_caught_up(live, answer, 90)


@either_silence
def test_so_do_amended_terms_that_are_no_deeper(silence):
    live, answer = catching_up(silence)
    assert live.ask(api.AmendEvent("e", 1, hold_s=190)).accepted
    assert_caught_up(live, answer, 90)


@either_silence
def test_a_deeper_target_does_not_hurry_a_catch_up(silence):
    live, _ = catching_up(silence, changeable=True)
    live.ask(api.AmendEvent("e", 1, drop_mw=0.052, within_s=30))
    live.wait(75)
    assert largest_change_mw(live) <= LIMIT_MW


def test_nor_does_one_that_is_steep_by_what_it_adds():
    live, _ = catching_up()
    assert not live.ask(api.AmendEvent("e", 1, drop_mw=0.055, within_s=10)).accepted
    assert live.ask(api.AmendEvent("e", 1, drop_mw=0.055, within_s=120)).accepted
    live.wait(125)
    assert largest_change_mw(live) <= LIMIT_MW


@pytest.mark.parametrize("leader_returns", [False, True])
@either_silence
def test_so_do_relays_that_lose_the_leader_before_the_deadline(leader_returns, silence):
    live, answer = catching_up(silence, silent_s=120, back_for_s=3, changeable=True)
    kill(live.cluster.controllers)
    live.wait(15)
    if leader_returns:
        revive(live.cluster.controllers)
    assert_caught_up(live, answer, 100)
