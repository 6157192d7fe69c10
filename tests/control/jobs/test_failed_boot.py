"""A server that was switched off for an event, and never comes back."""

from msgspec.structs import replace

from tests.control.settling import settle
from tests.control.test_small_sites import SITE
from wattlease.model import api
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup


def test_a_parked_job_does_not_wait_for_good_on_a_server_that_fails_to_boot():
    scenario = replace(
        SITE,
        server_types=(replace(SITE.server_types[0], count=8, boot_s=5),),
        site=replace(SITE.site, halls=2),
        jobs=(JobGroup("work", 1, nodes=4),),
    )
    run = Run(SimPlan(scenario))
    world, cluster, clients = run.world, run.cluster, Clients(run.cluster, lambda _: None)
    settle(world, cluster, at_least_s=20)
    clients.ask(api.SubmitEvent(api.EventRequest("e", 70, 10, limit_mw=0.003)))
    world.run_for(70)
    job = cluster.leader().core.ledger.state.jobs[1]
    assert job.state == "parked"
    cluster.servers[cluster.site.index_of[job.servers[0]]].boot = lambda: None
    world.run_for(120)
    assert job.state == "running", "the other hall is empty"
