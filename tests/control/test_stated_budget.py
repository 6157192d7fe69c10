"""A site that states a larger fault budget offers less, and keeps it with that budget spent."""

import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import accepted, offer, play, site
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup, ScenarioFault

SERVERS, HALL = 42, 14
JOBS = (JobGroup("work", SERVERS, pause="default"),)
ANY_HALL = {"halls": 3, "fault_budget_hall": True}
A_FIFTH = {"halls": 3, "fault_budget_share": 0.2}
COST = "cover for the site's larger fault budget"


def cut(count, pick, **when):
    return ScenarioFault("cut", "agent", count=count, pick=pick, for_s=40, **when)


def firm(layout, hall=None):
    return LiveSite(SERVERS, layout=layout, jobs=JOBS).ask(api.GetOffer(hall)).firm[0]


@pytest.mark.parametrize("layout", [ANY_HALL, A_FIFTH])
def test_an_offer_says_what_the_larger_budget_costs(layout):
    usual, stated = firm({"halls": 3}), firm(layout)
    assert COST not in usual.limited_by
    cost_kw = float(stated.limited_by.split(COST)[1].split()[0])
    assert cost_kw == pytest.approx((usual.firm_mw - stated.firm_mw) * 1e3, rel=0.02)


def test_a_hall_that_may_be_cut_off_whole_offers_nothing_quick():
    assert firm(ANY_HALL, hall="1").firm_mw == 0


@pytest.mark.parametrize("deadline_s", [1, 10])
@pytest.mark.parametrize(
    ("layout", "cuts"),
    [(ANY_HALL, [(HALL, "hall"), (2, "random")]), (A_FIFTH, [(8, "hottest")])],
    ids=["a hall", "a fifth"],
)
def test_the_whole_offer_is_kept_with_the_stated_budget_spent(layout, cuts, deadline_s):
    """The servers are cut off too late for the leader to know of it."""
    faults = [cut(*each, at_s=11.95) for each in cuts]
    faults.append(ScenarioFault("kill", "leader", on_accept="e", for_s=10))
    events = (offer("e", 12, deadline_s, 15),)
    figures = play(site(SERVERS, layout=layout, jobs=JOBS, events=events, faults=tuple(faults)))
    assert accepted(figures)["e-offer"] > 0.25


def test_jobs_are_parked_for_a_booking_with_cover_for_a_hall():
    faults = (ScenarioFault("cut", "agent", on_accept="e", count=HALL, pick="hall", for_s=150),)
    events = (offer("e", 12, 120, 15),)
    figures = play(site(SERVERS, layout=ANY_HALL, jobs=JOBS, events=events, faults=faults))
    assert accepted(figures)["e-offer"] > 0.6 and figures.stops["parked"]


def test_a_budget_is_not_raised_under_a_booking_that_it_would_break():
    live = LiveSite(SERVERS, layout={"halls": 3}, jobs=JOBS, changeable=True)
    live.take_offer("e", 10, notice_s=3600)
    assert "would break event 'e'" in live.apply(fault_budget_hall=True).refusals[0]
    live.ask(api.CancelEvent("e"))
    assert live.apply(fault_budget_hall=True).applied
    live.settle(at_least_s=15)
    assert COST in live.ask(api.GetOffer()).firm[0].limited_by
