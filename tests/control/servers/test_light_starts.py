"""A job that begins by reading its input counts in a baseline at what it draws."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("draw_w", [1800, 5000, WORK.busy_w])
def test_a_baseline_is_true_just_after_a_gang_starts(draw_w, monkeypatch):
    live = LiveSite(12, jobs=(JobGroup("work", 7, pausable=False),))
    physics = live.cluster.plant.physics
    load, light = physics.load, replace(WORK, busy_w=draw_w)
    monkeypatch.setattr(physics, "load", lambda column, _, phase: load(column, light, phase))
    live.wait(5)
    live.submit("gang", servers=5, pause="never")
    live.wait(9)
    baseline_w = live.ask(api.GetOffer(None)).baseline_mw * 1e6
    last_w = [each.site_w for each in live.cluster.samples if each.t_s > live.world.t_s - 10]
    assert baseline_w == pytest.approx(np.mean(last_w), rel=0.01)
