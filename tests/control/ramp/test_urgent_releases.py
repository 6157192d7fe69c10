"""A sliced job that must run in order to leave is released only if the ripple left over fits."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.control.power.test_gaps import RAMP_W, by_phase
from tests.control.power.test_ramp import steepest_w
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

pytestmark = pytest.mark.full


def test_others_clear_the_way_for_drained_jobs_of_one_phase():
    jobs = (JobGroup("work", 30, pause="default", checkpoint_gb=5, checkpoint_every_s=1e6),)
    physics = PhysicsSettings(clock_error_s=0.05)
    live = LiveSite(40, changeable=True, jobs=jobs, layout={"ramp_mw_per_s": 2}, physics=physics)
    while not live.status().steady:
        live.wait(1)
    assert live.apply(ramp_mw_per_s=RAMP_W / 1e6).applied
    live.wait(11)
    live.take_offer("e", 1, hold_s=8)
    live.wait(5)
    live.cluster.network.cut.update(by_phase(live)[20].servers)
    live.wait(4)
    since_s, drained = live.world.t_s, [job.servers[0] for job in by_phase(live)[5:14]]
    for name in drained:
        live.ask(api.DrainNode(name))
    for _ in range(250):
        live.wait(0.2)
        view = live.leader.latest
        assert np.ptp(view.pulses.ripple_w()) <= view.slices_room_w
    assert steepest_w(live, since_s) <= RAMP_W
    assert sum(job.servers[0] in drained for job in by_phase(live) if job.servers) <= 3
