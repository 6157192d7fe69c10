"""Each server times its slices by its own clock, so the ripple is not quite as planned."""

import numpy as np

from tests.control.live import LiveSite
from wattlease.control.ramp.ripple import SiteRipple
from wattlease.control.servers.ripple import Pulses
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


def test_the_ripples_claim_covers_nearly_any_errors_that_the_clocks_are_rated_for():
    jobs, physics = (JobGroup("work", 22, pause="default"),), PhysicsSettings(clock_error_s=0.05)
    live = LiveSite(22, jobs=jobs, physics=physics)
    live.take_offer("e", 2)
    live.wait(4)
    view, rng = live.snapshot(), np.random.default_rng(1)
    ripple, pulses = SiteRipple(view, view.run, 0.0), view.pulses
    allowed_w = ripple.extremes_w[1].max() - ripple.shapes_w.max()

    def added_w():
        start_s = pulses.start_s + 2.2 + rng.uniform(-0.05, 0.05, len(pulses.start_s))
        true = Pulses(start_s, pulses.length_s, pulses.edge_s, pulses.height_w)
        return np.ptp(true.ripple_w() - pulses.ripple_w())

    assert np.mean([added_w() > allowed_w for _ in range(500)]) < 0.05
