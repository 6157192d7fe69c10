"""A job that was declared steady falls by itself, and so may come back by itself."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.ramp.undeclared import LEAST_SPAN_S
from wattlease_lab.scenario.schema import JobGroup

NODES, FALL_W = 3, 2000


def fallen_site():
    live = LiveSite(6, jobs=(JobGroup("work", 1, NODES), JobGroup("work", 3)))
    assert claimed_w(live) == 0
    units, physics = live.snapshot().units, live.cluster.plant.physics
    gang = np.flatnonzero(units.servers(units.size == NODES))
    physics._high_w[gang] -= FALL_W
    physics._low_w[gang] -= FALL_W
    live.wait(3)
    return live


def claimed_w(live):
    return live.leader.ramp.book.standing.swings.widest_w


def test_its_return_has_room_from_its_first_fall_and_under_a_new_leader():
    live = fallen_site()
    assert claimed_w(live) == pytest.approx(NODES * FALL_W, rel=0.15)
    live.cluster.leader().kill()
    live.wait(4)
    assert claimed_w(live) == pytest.approx(NODES * FALL_W, rel=0.15)


def test_a_job_that_stays_light_gives_that_room_back():
    live = fallen_site()
    live.wait(4 * LEAST_SPAN_S)
    assert claimed_w(live) == 0
