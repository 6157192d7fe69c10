"""A small site that rises to an eased limit, as each does when its fleet gives cover back."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.fleet.live import LiveFleet
from tests.known.marks import require
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.plan.levels import levels
from wattlease.model import api
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup


def test_a_site_is_not_at_risk_while_it_rises_to_an_eased_limit():
    fleet, risks = LiveFleet((1,), sizes=(40,)), []
    answer = fleet.ask(fleet.request(limit_mw=0.09, hold_s=60), site=0)
    require(answer.result == "accepted", answer.reason)
    fleet.wait(14)
    require(fleet.ask(api.AmendEvent("e", 1, limit_mw=0.18), site=0).accepted, "it was not eased")
    for _ in range(50):
        fleet.wait(0.1)
        risks += fleet.ask(api.GetStatus(), site=0).risks
    require(fleet.power_mw(answer.due, answer.end).max() < 0.18, "it passed the limit")
    assert not risks


def test_an_amendment_takes_away_none_of_the_slack_that_its_window_has_earned():
    live = LiveSite()
    require(live.event("e", 10, hold_s=60, limit_mw=0.1).result == "accepted", "it was refused")
    live.wait(14)

    def ceiling_w():
        view = live.leader.view()
        return min(levels(each, view).ceiling_w for each in live.leader.commitments.of("e"))

    before_w = ceiling_w()
    require(live.ask(api.AmendEvent("e", 1, limit_mw=0.1001)).accepted, "it was not eased")
    assert ceiling_w() == pytest.approx(before_w, rel=0.002)


def follow_easing(live, limits_mw):
    """Ease the event `e` every 2 s. Gives the risks shown, and the steps over the ceiling."""
    risks, overshoots = [], 0
    for revision, limit_mw in enumerate(limits_mw, 1):
        require(live.ask(api.AmendEvent("e", revision, limit_mw=limit_mw)).accepted, "not eased")
        for _ in range(20):
            live.wait(0.1)
            risks += live.leader.governor.over
            view = live.leader.view()
            limit = max(live.leader.governor.planned_for, key=lambda each: each.target_w)
            bound_w = confirmed(view, view.now)[limit.scope].mean_w
            overshoots += bound_w > levels(limit, view).ceiling_w
    return risks, overshoots


@pytest.mark.parametrize(
    ("servers", "pause", "steps"), [(12, "freeze", 2), (40, "freeze", 4), (24, "slice", 3)]
)
def test_no_batch_of_raises_takes_the_bound_to_where_it_is_cut_again(servers, pause, steps):
    jobs = (JobGroup("work", servers, pause=pause),)
    live = LiveSite(servers, jobs=jobs, layout={"ramp_mw_per_s": 0.2})
    answer = live.event("e", 10, hold_s=60, limit_mw=0.003 * servers)
    require(answer.result == "accepted", answer.reason)
    live.wait(14)
    limits_mw = np.linspace(0.003, 0.0045, steps + 1)[1:] * servers
    assert follow_easing(live, limits_mw.tolist()) == ([], 0)
    live.wait(10)
    assert live.power_mw() > 0.0045 * servers - 0.006


@pytest.mark.parametrize("limit_mw", [0.099, 0.1, 0.101])
def test_the_plan_leaves_a_gang_room_for_the_cover_that_its_launch_needs(limit_mw):
    live, risks = LiveSite(24, jobs=(JobGroup("work", 18),)), []
    booked = live.ask(api.BookStandingLimit(StandingLimitRequest("feed", limit_mw, 10)))
    require(booked.result == "accepted", booked.reason)
    live.ask(api.SetLimit("feed", 1, limit_mw))
    live.wait(14)
    live.submit("gang", servers=6, pause="freeze", weight=2)
    for _ in range(150):
        live.wait(0.2)
        risks += live.leader.governor.over
    gang = live.leader.allocations.servers_of[19]
    assert live.cluster.plant.physics.running[gang].all() and not risks
    assert live.power_mw() > limit_mw - 0.006
