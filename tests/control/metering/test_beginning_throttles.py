"""Throttles that begin inside a window put no doubt on its verdict."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.bounds.readings import witnessed
from wattlease.control.scopes import WHOLE_SITE
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

pytestmark = [pytest.mark.full, pytest.mark.virtual]

SETTLED_LOOKS = 55
"""A dip of 4 s, the throttle's check, and a report."""


def truths_and_bounds_w(**physics):
    """At each look while a job is throttled."""
    jobs = (JobGroup("work", 3, nodes=4, pause="default"),)
    live, looks = LiveSite(12, jobs=jobs, physics=PhysicsSettings(**physics)), []
    live.take_offer("e", 10, hold_s=10)
    for _ in range(150):
        live.wait(0.1)
        if (view := live.leader.latest).throttled.any():
            looks.append((live.power_mw() * 1e6, witnessed(view, [WHOLE_SITE]).high_w[WHOLE_SITE]))
    true_w, high_w = np.transpose(looks)
    assert high_w.max() <= 1.03 * 12 * WORK.busy_w
    # Readings lag a fall and lead the return from a dip. After that, it must be close again.
    assert (high_w <= 1.03 * true_w)[SETTLED_LOOKS:].all() and len(true_w) > 2 * SETTLED_LOOKS
    return true_w, high_w


def test_the_witnessed_bound_is_true_and_close_while_throttles_begin():
    true_w, high_w = truths_and_bounds_w(meter_noise=0)
    assert (true_w <= high_w).all()


def test_with_noisy_meters_it_is_true_of_the_many_readings_that_a_verdict_takes():
    """It has no cover for the noise of one reading, which is all that may take it under."""
    true_w, high_w = truths_and_bounds_w()
    noise = 3 * PhysicsSettings().meter_noise / np.sqrt(12)
    assert (true_w <= high_w * (1 + noise)).all()
    assert (np.convolve(high_w - true_w, np.ones(50), "valid") >= 0).all()
