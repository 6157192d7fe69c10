"""A report names two phases, so no job is resumed while that would give it a third."""

import numpy as np

from tests.control.power.test_spare_gangs import site_of_gangs
from wattlease.model import api
from wattlease.model.slices import PERIOD_S
from wattlease.model.tasks import Shift


def shift(live, server, from_s, to_s):
    table, view = live.leader.server_table, live.snapshot()
    table.shifts.order(np.array([server]), from_s, np.float32(to_s), 1.3 * PERIOD_S, view.now)
    token, version = view.allocations.token[server], table.readings["version"][server]
    table.tasks.append((server, Shift(int(token), int(version), to_s)))


def test_a_job_that_was_shifted_twice_is_resumed_only_once_its_former_slices_are_over():
    live = site_of_gangs(pairs=0, lone=4, ramp_w=1e6)
    live.take_offer("e", 2, hold_s=60)
    live.wait(6)
    view = live.snapshot()
    server = int(np.flatnonzero(~view.run & ~view.allocations.leaving)[-1])
    shift(live, server, 0.0, 0.75)
    live.wait(4)
    shift(live, server, 0.75, 1.5)
    live.ask(api.CancelEvent("e"))
    hardware = live.cluster.servers[server].agent.hardware
    live.wait(2)
    assert live.snapshot().run.sum() == 3
    assert hardware.scan().paused and hardware.scan().shift_s == 1.5
    live.wait(4)
    assert not hardware.scan().paused
