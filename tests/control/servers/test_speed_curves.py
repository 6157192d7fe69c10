"""Learning speeds over the whole range of caps."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.frozen import alias
from wattlease.control.servers.speed_curves import KNEE, SpeedCurves, SpeedFits
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

DECLARED = SpeedCurves(np.array([0.5]), np.array([0.5]))
BENT = SpeedCurves(np.array([0.25]), np.array([1.0]))
SHARES = np.array([0.1, 0.3, KNEE, 0.6, 0.9])


def taught(true, *shares):
    fits = SpeedFits.none(1)
    for share in np.array(shares)[:, None]:
        fits = fits.after(np.zeros(1, int), share, true.speed(share))
    return fits.curves(DECLARED)


def test_a_deep_caps_lesson_outlasts_any_number_of_shallow_ones():
    learned = taught(BENT, *[0.15] * 5, *[0.7] * 500)
    assert learned.speed(SHARES) == pytest.approx(BENT.speed(SHARES), abs=0.01)


def test_a_job_that_bears_deep_caps_better_than_declared_gets_one_exponent():
    learned = taught(SpeedCurves(np.array([0.2]), np.array([0.2])), *[0.15] * 5)
    assert not learned.bend and learned.slowdown == pytest.approx(0.2, abs=0.01)


def test_the_share_for_a_speed_gives_that_speed():
    assert BENT.share(BENT.speed(SHARES)) == pytest.approx(SHARES)


@pytest.mark.slow
def test_a_job_that_collapses_under_deep_caps_is_left_at_its_knee():
    """Both are declared alike, and are alike above the knee."""
    above = tuple((share, share**WORK.slowdown) for share in (KNEE, 0.6, 0.8))
    frail = replace(WORK, name="frail", true_speeds=((0.2, 0.2), *above))
    live = LiveSite(
        server_types=(replace(GPU, count=12, min_cap_w=1900),),
        physics=PhysicsSettings(cap_stuck_share=0, cap_fail_rate=0),
        workloads=(WORK, frail),
        jobs=(JobGroup("work", 6, pausable=False), JobGroup("frail", 6, pausable=False)),
    )
    answer = live.event("e", 10, drop_mw=12 * 0.65 * (WORK.busy_w - GPU.idle_w) / 1e6)
    live.wait(38)
    view = live.snapshot()
    share = (view.cap_w - GPU.idle_w) / (WORK.busy_w - GPU.idle_w)
    assert share[view.allocations.workload == 1] == pytest.approx(KNEE, abs=0.03)
    assert share[view.allocations.workload == 0].max() < 0.3
    live.assert_kept(answer)


@pytest.mark.slow
def test_a_large_job_has_its_own_curve():
    jobs = JobGroup("work", 1, nodes=66), JobGroup("work", 1)
    live = LiveSite(67, jobs=jobs, layout={"ramp_mw_per_s": 1})
    view = live.snapshot()
    profiles, large = alias(view.profiles), view.units.size > 1
    speed, share = np.where(large, 0.5**0.9, 0.5**0.1), np.full(2, 0.5)
    for _ in range(10):
        profiles.learn_slowdown(view.allocations, share, speed, share > 0)
    slowdown = profiles.speed_curves(view.allocations, view.units.heads).slowdown
    assert slowdown == pytest.approx(np.where(large, 0.9, 0.5), abs=0.01)
