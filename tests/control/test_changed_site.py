"""Controllers that start again with another site file, over the log that the old one made."""

from msgspec.structs import replace

from tests.control.growing import NO_INVENTORY
from tests.control.test_small_sites import SITE
from wattlease.model import api
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, JobProfile


def started():
    scenario = replace(
        SITE,
        server_types=(replace(SITE.server_types[0], count=4),),
        workloads=(*SITE.workloads, JobProfile("old", "gpu", busy_w=6000, slowdown=0.3)),
        jobs=(JobGroup("work", 2), JobGroup("old", 1)),
    )
    run = Run(SimPlan(scenario), NO_INVENTORY)
    run.world.run_for(10)
    (old,) = (job for job in run.cluster.genesis.running if job.spec.workload == "old")
    return run.world, run.cluster, Clients(run.cluster, lambda _: None), old


def restart(world, cluster, **changes):
    cluster.site = replace(cluster.site, **changes)
    for each in cluster.controllers:
        each.kill()
        each.revive()
    world.run_for(10)


def test_a_workload_whose_jobs_have_ended_can_be_removed():
    world, cluster, clients, old = started()
    clients.ask(api.CancelJob(old.id))
    world.run_for(5)
    assert cluster.leader().core.ledger.job_named[old.id].state == "cancelled"
    restart(world, cluster, workloads=cluster.site.workloads[:1])
    assert cluster.leader().core.leader.settled
