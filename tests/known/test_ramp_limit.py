"""Rises that the ramp's budget does not hold. Those of ended slices are in test_events.py."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.known.marks import known, require, setting_up
from tests.known.test_events import RAMP_W, steepest_w
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.full
@known("a cut-off server does not slice, and at the whole offer no job can fill its gap")
def test_the_limit_holds_when_servers_of_one_phase_are_cut_off_as_slices_begin():
    sliced = (JobGroup("work", 100, pause="default"),)
    live = LiveSite(100, jobs=sliced, layout={"ramp_mw_per_s": RAMP_W / 1e6})
    while not live.status().steady:
        live.wait(1)
    jobs = sorted(live.leader.ledger.state.jobs.values(), key=lambda job: job.phase_s)
    live.cluster.network.cut.update(job.servers[0] for job in jobs[:5])
    with setting_up():
        live.take_offer("e", 2, hold_s=12)
    live.wait(3)
    since_s = live.world.t_s
    live.wait(10)
    assert steepest_w(live, since_s) <= RAMP_W


@known("a job that is leaving holds no room in the ramp")
def test_the_limit_holds_when_jobs_that_idled_for_their_moves_are_released_together():
    jobs = (JobGroup("work", 6, checkpoint_every_s=1e6, checkpoint_gb=100),)
    live = LiveSite(12, jobs=jobs, layout={"ramp_mw_per_s": RAMP_W / 1e6})
    physics, since_s, held = live.cluster.plant.physics, live.world.t_s, set()
    for job in live.cluster.genesis.running:
        live.send(api.MoveJob(job.id))
    for _ in range(800):
        live.wait(0.05)
        ranks = enumerate(server.agent.hardware.scan() for server in live.cluster.servers)
        for at, rank in ranks:
            if rank and bool(rank.held) != (at in held):
                held ^= {at}
                physics.load(at, replace(WORK, busy_w=GPU.idle_w) if rank.held else WORK, 0.0)
        for store in live.cluster.stores if len(held) >= 4 else ():
            store.kill()
    require(not any(store.alive for store in live.cluster.stores), "too few were held")
    assert steepest_w(live, since_s) <= RAMP_W
