"""A fleet's offer counts only what a new request would find at its sites."""

import msgspec
import pytest

from tests.fleet.live import LiveFleet
from tests.fleet.test_slow_sites import hold_back_answers
from wattlease.model import api, views
from wattlease.model.jobs import JobSpec

BOUND = api.BoundFleet(lowest_mw=0.04)


def refusal_mw(fleet, **terms):
    refusal = fleet.event("no", **terms)
    assert refusal.result == "refused"
    return refusal.feasible_mw


def preview_mw(fleet, **terms):
    return fleet.ask(api.PreviewEvent(fleet.request(**terms).event)).feasible_mw


def standing_mw(fleet):
    return next(it.firm_mw for it in fleet.ask(api.GetOffer()).firm if it.deadline_s == 10)


@pytest.mark.parametrize("offer_mw", [refusal_mw, preview_mw])
def test_a_slow_answer_offers_from_fresh_quotes(offer_mw):
    fleet = LiveFleet()
    fleet.cut(2)
    fleet.world.after(3, fleet.send, BOUND, 0)
    asked_s = fleet.world.t_s
    drop_mw = offer_mw(fleet, drop_mw=0.19)
    assert fleet.world.t_s - asked_s < 5.1
    fleet.accepted(drop_mw=drop_mw)


@pytest.mark.parametrize("slow_s", [0.0, 3.0])
def test_a_refusal_offers_nothing_that_only_its_own_holds_gave(slow_s):
    fleet = LiveFleet()
    hold_back_answers(fleet, slow_s)
    fleet.cut(2)
    fleet.world.after(0.5, fleet.send, BOUND, 0)
    drop_mw = refusal_mw(fleet, drop_mw=0.11)
    fleet.accepted(drop_mw=drop_mw)
    assert drop_mw > 0.05  # Both sites in reach count.


@pytest.mark.parametrize("force", [False, True])
def test_a_refusal_offers_what_the_sites_that_are_still_members_can_give(force):
    fleet = LiveFleet()
    outcomes = fleet.send(fleet.request("no", drop_mw=0.19))
    fleet.send(api.LeaveSite("site-2", force=force))
    while not outcomes:
        fleet.wait(0.005)
    drop_mw = msgspec.json.decode(outcomes[0], type=views.EventView).feasible_mw
    assert drop_mw == pytest.approx(standing_mw(fleet), rel=0.01)
    fleet.accepted(drop_mw=drop_mw)


def test_the_standing_offer_counts_no_site_that_did_not_answer():
    fleet = LiveFleet()
    fleet.cut(2)
    fleet.accepted(drop_mw=standing_mw(fleet))


def test_the_standing_offer_counts_no_older_quote():
    fleet = LiveFleet()
    preview_mw(fleet, drop_mw=0.19)
    fleet.ask(BOUND, site=0)
    fleet.accepted(drop_mw=standing_mw(fleet))


def test_an_offer_is_for_no_longer_than_its_sites_allow():
    fleet = LiveFleet()
    fleet.ask(api.BoundFleet(longest_s=1200), site=0)
    hold_s = fleet.ask(api.GetOffer()).hold_s
    assert hold_s == 1200
    fleet.accepted(drop_mw=standing_mw(fleet), hold_s=hold_s)


@pytest.mark.parametrize("deadline_s", [1, 2, 10, 60])
def test_an_offer_stands_though_its_largest_site_is_cut_off_before_it_is_taken(deadline_s):
    fleet = LiveFleet(sizes=(6, 8, 6))
    drop_mw = refusal_mw(fleet, deadline_s=deadline_s, drop_mw=0.129)
    fleet.cut(1)
    assert drop_mw > 0.01
    fleet.accepted(deadline_s=deadline_s, drop_mw=drop_mw)


def test_and_for_2_s_though_jobs_arrive_meanwhile():
    fleet = LiveFleet(sizes=(6, 8, 6), idle=2)
    drop_mw = refusal_mw(fleet, drop_mw=0.09)
    for site in (0, 2):
        fleet.send(api.SubmitJob("late", JobSpec("work", servers=2, pause="never")), site)
    fleet.wait(1.95)
    fleet.cut(1)
    fleet.accepted(drop_mw=drop_mw)


def test_an_offers_table_has_each_site_and_adds_up():
    offer = LiveFleet().ask(api.GetOffer())
    for firm in offer.firm:
        assert firm.firm_mw + sum(x.mw for x in firm.limits) == pytest.approx(offer.baseline_mw)
        assert [x.cause for x in firm.limits].count("site") == 3
