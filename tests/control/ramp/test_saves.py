"""A gang whose step at its lowest cap fits the ramp limit, and whose whole step does not."""

import numpy as np
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

LIMIT_W = 12_500


def test_a_gang_that_idles_in_its_save_comes_back_within_the_limit():
    jobs = (JobGroup("work", 1, nodes=3, checkpoint_every_s=1e6),)
    live = LiveSite(6, jobs=jobs, layout={"ramp_mw_per_s": LIMIT_W / 1e6})
    physics, gang = live.cluster.plant.physics, live.leader.allocations.servers_of[1]
    live.send(api.CheckpointJob(live.cluster.genesis.running[0].id))
    for _ in range(2000):
        live.wait(0.01)
        if physics.moving[gang].any():
            break
    assert physics.moving[gang].any(), "it never began to save"
    for profile in (replace(WORK, busy_w=GPU.idle_w), WORK):
        for column in gang:
            physics.load(column, profile, 0.0)
        live.wait(3)
    power_w = np.array([sample.site_w for sample in live.cluster.samples if sample.t_s > 0])
    assert (power_w[20:] - power_w[:-20]).max() <= LIMIT_W
