"""Load that only the site meter sees must not be forgotten in a failover."""

import msgspec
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
