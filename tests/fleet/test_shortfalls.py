"""Holds that stop meeting a target after it was accepted are made up, or shown as a risk."""

import pytest

from tests.fleet.live import PEAK_MW, LiveFleet
from wattlease.model import api


@pytest.fixture
def fleet():
    return LiveFleet()


def is_short(fleet):
    return any("no longer meet" in risk.why for risk in fleet.ask(api.GetStatus()).risks)


def test_a_share_that_is_withdrawn_before_a_deeper_target_applies_is_made_up(fleet):
    answer = fleet.accepted(drop_mw=0.03, hold_s=7200)
    fleet.wait(12)
    assert fleet.ask(api.AmendEvent("e", 1, drop_mw=0.04, within_s=3600)).accepted
    fleet.wait(2)
    assert not is_short(fleet)
    fleet.ask(api.WithdrawShare("e"), site=0)
    fleet.wait(15)
    assert fleet.held_mw(fleet.world.calendar()) <= answer.target_mw


def test_an_event_is_at_risk_until_the_holds_that_mend_it_are_due(fleet):
    fleet.accepted(drop_mw=0.04, hold_s=600)
    fleet.wait(12)
    fleet.ask(api.WithdrawShare("e"), site=0)
    fleet.wait(6)
    assert is_short(fleet)
    fleet.wait(8)
    assert not is_short(fleet)


@pytest.mark.parametrize("ahead_s", [-30, -0.4, 0.4, 30])
def test_a_booking_is_kept_though_a_sites_calendar_has_moved_since(fleet, ahead_s):
    answer = fleet.accepted(drop_mw=0.04, notice_s=35)
    fleet.set_calendars(0, ahead_s)
    fleet.wait(8)
    if abs(ahead_s) < 1:
        [held] = fleet.holds(0)
        assert fleet.seconds(held.due) - ahead_s <= fleet.seconds(answer.due)
        assert fleet.seconds(held.end) - ahead_s >= fleet.seconds(answer.end)
    fleet.assert_met()
    fleet.wait(40)
    fleet.assert_kept()


def test_a_site_that_shuts_the_fleet_out_is_not_counted_on_until_it_lets_it_in(fleet):
    answer = fleet.accepted(drop_mw=0.04, hold_s=600)
    revoked = api.Problem("unauthorized", "that token has been revoked")
    fleet.cut(0)
    fleet.wait(1)
    sites = fleet.fleet.leader().core.leader.sites
    for number, question in list(sites._questions.items()):
        if question.contact.name == "site-0":
            sites.answered(number, revoked, question.asked_at)
    fleet.wait(15)
    _, *others_mw = fleet.limits_mw()
    assert sum(others_mw) + PEAK_MW <= answer.target_mw
    fleet.heal()
    for _ in range(30):
        fleet.wait(1)
        assert fleet.held_mw(fleet.world.calendar()) <= answer.target_mw
    assert sum(fleet.limits_mw()) == pytest.approx(answer.target_mw, rel=0.01)
