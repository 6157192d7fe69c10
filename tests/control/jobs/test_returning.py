"""Parked jobs get their servers back, however long the queue."""

from msgspec.structs import replace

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
    world.run_for(20)
    clients.submit(api.SubmitJob("queued", JobSpec("work")))
    clients.ask(api.SubmitEvent(api.EventRequest("e", 70, 10, limit_mw=0.003)))
    world.run_for(70)
    gang = cluster.leader().core.ledger.state.jobs[1]
    assert gang.state == "parked"
    world.run_for(60)
    assert gang.state == "running"
