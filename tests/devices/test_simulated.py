"""The meter of a rehearsal's server."""

from statistics import fmean

import pytest

from tests.daemons.rig import small_site
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import pause, shell, throttle
from wattlease.devices.simulated import SimulatedControl
from wattlease.runner.runner import ProcessRunner


def test_it_shows_a_real_jobs_cap_throttle_and_freeze(yard):  # noqa: F811
    site = small_site().part_for("n0")
    kind, control = site.server_types[0], SimulatedControl(site, yard.folder)
    yard.runners.append(runner := ProcessRunner(yard.folder / "jobs", "n0"))
    runner.launch(yard.start(shell("exec sleep 900", pause="freeze")))
    control.set_cap(kind.min_cap_w)

    def share():
        draw_w = fmean(control.draw_w() for _ in range(100))
        return pytest.approx((draw_w - kind.idle_w) / (kind.min_cap_w - kind.idle_w), abs=0.01)

    assert share() == 1
    throttle(runner, 0.4)
    assert share() == 0.4
    pause(runner)
    assert share() == 0
    runner.resume()
    throttle(runner, 1)
    assert share() == 1
