"""Parked jobs get their servers back, however long the queue."""

from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.settling import settle
from tests.control.test_small_sites import SITE
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup


def test_a_parked_gang_does_not_lose_its_servers_to_the_queue_as_they_boot():
    scenario = replace(
        SITE,
        server_types=(replace(SITE.server_types[0], count=8, boot_s=5),),
        jobs=(JobGroup("work", 1, nodes=8),),
    )
    run = Run(SimPlan(scenario))
    world, cluster, clients = run.world, run.cluster, Clients(run.cluster, lambda _: None)
    settle(world, cluster, at_least_s=20)
    clients.submit(api.SubmitJob("queued", JobSpec("work")))
    clients.ask(api.SubmitEvent(api.EventRequest("e", 70, 10, limit_mw=0.003)))
    world.run_for(70)
    gang = cluster.leader().core.ledger.state.jobs[1]
    assert gang.state == "parked"
    world.run_for(60)
    assert gang.state == "running"


def test_a_parked_gang_gives_up_servers_that_are_no_longer_in_one_hall():
    jobs = (JobGroup("work", 1, nodes=3, checkpoint_gb=1),)
    live = LiveSite(8, layout={"halls": 2}, jobs=jobs, changeable=True)
    assert live.event("e", 70, hold_s=15, limit_mw=0.003).result == "accepted"
    live.wait(72)
    gang, site = live.leader.ledger.state.jobs[1], live.site_in_force()
    assert gang.state == "parked"
    moved = (
        replace(x, hall="10"[int(x.hall)]) if x.name == gang.servers[-1] else x
        for x in site.servers
    )
    assert live.apply(servers=tuple(moved)).applied
    live.wait(50)
    gang = live.leader.ledger.state.jobs[1]
    assert gang.state == "running"
    assert len({x.hall for x in live.site_in_force().servers if x.name in gang.servers}) == 1
