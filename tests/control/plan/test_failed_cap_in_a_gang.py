"""A cap that has been ignored once counts as failed for a minute, though its second try works."""

import numpy as np
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


def test_it_does_not_hold_back_a_gang_from_which_the_limit_takes_nothing():
    jobs = JobGroup("work", 1, nodes=4, weight=100), JobGroup("work", 16, weight=1)
    physics = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0)
    work = replace(WORK, swing=0.02, swing_period_s=4)
    live = LiveSite(jobs=jobs, workloads=(work,), physics=physics)
    event, hardware = live.event("e", 10, hold_s=60, drop_mw=0.015), live.cluster.plant.physics
    live.wait(20)
    view = live.snapshot()
    at = np.flatnonzero(view.units.servers(view.units.size == 4))[:1]
    table, cap_w = live.leader.server_table, np.float32([0.93 * work.busy_w])
    hardware.stuck[at] = True
    while not live.snapshot().draws.capless[at].all():  # As if the plan had no room to raise it.
        table.order(at, cap_w, np.ones(1, bool), live.snapshot().now)
        live.wait(0.001)
    hardware.stuck[at] = False
    live.wait(15)
    assert hardware.cap_w[at] >= work.busy_w
    live.assert_kept(event)
