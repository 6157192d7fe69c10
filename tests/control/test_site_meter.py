"""Load that only the site meter sees must not be forgotten in a failover."""

from datetime import timedelta

import msgspec
import pytest
from msgspec.structs import replace

from tests.control.test_small_sites import SITE
from wattlease.model import api, views
from wattlease.sim.clients import Clients
from wattlease.sim.plan import Plan
from wattlease.sim.run import Run

COOLING_W = 100e3


def metered_site():
    run = Run(Plan(replace(SITE, site=replace(SITE.site, ramp_mw_per_s=1.0))))
    world, cluster = run.world, run.cluster
    cluster.site = replace(cluster.site, sections={"devices": {"site_meter": {}}})

    def read(each):
        each.core.site_meter(cluster.samples[-1].values()[1] + COOLING_W, each.clock.read())

    def poll():
        for each in cluster.controllers:
            if each.alive:
                each.call(each.life, read, each)
        world.after(1, poll)

    world.after(2, poll)
    world.run_for(30)
    return world, cluster, Clients(cluster, lambda _: None)


def test_a_new_leader_refuses_what_the_rest_of_the_site_rules_out():
    world, cluster, clients = metered_site()
    answers = []
    for name in ("before", "after"):
        request = api.EventRequest(name, deadline_s=20, hold_s=20, limit_mw=0.13)
        clients.ask(api.SubmitEvent(request), answers.append)
        world.run_for(3)
        if name == "before":
            cluster.leader().kill()
    results = [msgspec.json.decode(each, type=views.EventView).result for each in answers]
    assert results == ["refused", "refused"]


def test_a_failover_leaves_the_baseline_alone():
    world, cluster, _ = metered_site()
    before_w = cluster.leader().core.leader.office.history.baseline_w(-1)
    cluster.leader().kill()
    world.run_for(5)
    after_w = cluster.leader().core.leader.office.history.baseline_w(-1)
    assert abs(after_w / before_w - 1) < 0.005


def test_nothing_is_promised_for_a_site_whose_meter_has_never_been_read():
    run = Run(Plan(SITE))
    run.cluster.site = replace(run.cluster.site, sections={"devices": {"site_meter": {}}})
    run.world.run_for(20)
    answers, request = [], api.EventRequest("e", deadline_s=20, hold_s=20, limit_mw=0.35)
    Clients(run.cluster, lambda _: None).ask(api.SubmitEvent(request), answers.append)
    run.world.run_for(1)
    view = msgspec.json.decode(answers[0], type=views.EventView)
    assert (view.result, view.feasible_mw) == ("refused", 0)
    assert "site meter" in view.reason


@pytest.mark.parametrize(("limit_mw", "held"), [(0.37, False), (0.12, True)])
def test_a_far_booking_holds_other_schedulers_starts_only_if_they_could_break_it(limit_mw, held):
    run = Run(Plan(replace(SITE, jobs=(replace(SITE.jobs[0], count=30),))))
    run.world.run_for(20)
    clients, answers = Clients(run.cluster, lambda _: None), []
    start = run.world.calendar() + timedelta(days=7)
    for request in (
        api.SubmitEvent(api.EventRequest("e", 20, 20, limit_mw=limit_mw, start=start)),
        api.GetStatus(),
    ):
        clients.ask(request, answers.append)
        run.world.run_for(2)
    status = msgspec.json.decode(answers[1], type=views.Status)
    assert (status.accepted_ids, status.holding_starts) == (["e"], held)
