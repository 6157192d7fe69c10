"""Routine checkpoints go on, whatever any one job does."""

from msgspec.structs import replace

from tests.control.settling import settle
from tests.control.test_small_sites import SITE
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup


def site(servers, jobs, storage_gb_per_s):
    scenario = replace(
        SITE,
        server_types=(replace(SITE.server_types[0], count=servers),),
        site=replace(SITE.site, storage_gb_per_s=storage_gb_per_s),
        jobs=(jobs,),
    )
    run = Run(SimPlan(scenario))
    settle(run.world, run.cluster)
    return run.world, run.cluster, Clients(run.cluster, lambda _: None)


def checkpoints(cluster):
    jobs = cluster.leader().core.ledger.state.jobs.values()
    return {job.number: job.checkpoint.number for job in jobs if job.checkpoint}


def test_a_checkpoint_that_was_asked_for_does_not_pass_to_the_servers_next_job():
    world, cluster, clients = site(4, JobGroup("work", 4, checkpoint_every_s=20), 20)
    first = cluster.genesis.running[0]
    clients.ask(api.CheckpointJob(first.id), lambda _: clients.ask(api.CancelJob(first.id)))
    clients.submit(api.SubmitJob("plain", JobSpec("work")))
    world.run_for(15)
    before = checkpoints(cluster)
    world.run_for(60)
    assert len(before) == 3
    assert all(number > before[job] for job, number in checkpoints(cluster).items())


def test_checkpoints_that_each_take_long_do_not_pile_up():
    world, cluster, _ = site(12, JobGroup("work", 12, checkpoint_every_s=30), 1)
    world.run_for(150)
    assert len(cluster.leader().core.leader.jobs.checkpoints.attempts) <= 2


def test_a_leaving_job_that_reaches_no_safe_point_holds_up_no_other():
    world, cluster, clients = site(5, JobGroup("work", 4, checkpoint_every_s=10), 200)
    hung = cluster.genesis.running[0]
    cluster.agents[hung.servers[0]].hardware.snapshot = lambda _: None
    clients.ask(api.DrainNode(cluster.site.servers[hung.servers[0]].name))
    world.run_for(30)
    before = checkpoints(cluster)
    world.run_for(30)
    assert cluster.leader().core.leader.jobs.checkpoints.attempts[hung.number].hold
    assert sum(number > before[job] for job, number in checkpoints(cluster).items()) == 3


def test_one_request_makes_one_checkpoint_however_slow_the_log_is():
    world, cluster, clients = site(2, JobGroup("work", 2, checkpoint_every_s=86_400), 200)
    for controller in cluster.controllers:
        controller.least_disk_s = controller.slow_disk_s = 0.1
    job, numbers = cluster.genesis.running[0], []
    for _ in range(3):
        clients.ask(api.CheckpointJob(job.id), lambda _: None)
        world.run_for(20)
        numbers.append(max(checkpoints(cluster).values()))
    assert numbers == list(range(numbers[0], numbers[0] + 3))
