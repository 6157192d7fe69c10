"""A probe takes only jobs that can bear it, so it must not go on with a server's next job."""

import pytest

from tests.control.metering.test_throttles import LAYOUT, started
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.clients import Clients


def vacated_in_a_probe(probed_by):
    run = started(4, layout=LAYOUT | {"ramp_mw_per_s": 1})
    probes, clients = run.cluster.leader().core.leader.probes, Clients(run.cluster, lambda _: None)
    while not probed_by(probes).any():
        run.world.run_for(0.05)
    server = probed_by(probes).argmax()
    [job] = [x for x in run.cluster.genesis.running if server in x.servers]
    clients.ask(api.CancelJob(job.id))
    run.world.run_for(1.5)
    return run, clients, server


def test_another_schedulers_next_job_is_not_throttled():
    run, clients, server = vacated_in_a_probe(lambda probes: probes.throttles.throttled)
    spec = JobSpec("work", external="slurm:1")
    clients.ask(api.SubmitJob("next", spec, (run.cluster.servers[server].name,)))
    for _ in range(30):
        run.world.run_for(0.1)
        assert run.cluster.plant.throttles()[server] == 1
    assert run.cluster.plant.physics.running[server]


@pytest.mark.parametrize(("lever", "held"), [("throttles", "throttled"), ("caps", "capped")])
def test_a_server_leaves_a_probe_with_its_job(lever, held):
    run, _, server = vacated_in_a_probe(lambda probes: getattr(getattr(probes, lever), held))
    slowed = run.cluster.leader().core.leader.probes.slowed
    assert slowed.any() and not slowed[server]
