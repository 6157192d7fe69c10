"""After an event or a cold start, power comes back at most of the ramp limit."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.ramp.sites import UNPARKED, steady, steepest_after_w, wait_until
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.plan.raises import pioneers
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup, JobProfile, PhysicsSettings

pytestmark = pytest.mark.slow
RAMP_W = 25_000
TRAINING = JobProfile("training", "gpu", 6500, 0.5, swing=0.05, swing_period_s=4)
LIGHT_W = 0.95 * 6500


def swinging_site(training=TRAINING, halls=1):
    """Three valuable gangs' swings can fill half of the ramp."""
    jobs = JobGroup("training", 3, 6, weight=100, **UNPARKED), JobGroup("work", 120, **UNPARKED)
    layout = {"ramp_mw_per_s": RAMP_W / 1e6, "halls": halls}
    physics = PhysicsSettings(cap_stuck_share=0)
    live = LiveSite(138, jobs=jobs, workloads=(WORK, training), layout=layout, physics=physics)
    steady(live).wait(11)
    return live, [at for job in live.cluster.genesis.running[:3] for at in job.servers]


def drop(live, seconds_of_ramp=6):
    event = live.event("e", 10, hold_s=20, drop_mw=seconds_of_ramp * RAMP_W / 1e6)
    assert event.result == "accepted", event.reason
    return event, live.seconds(event.end)


def power_w(live, from_s, to_s):
    return np.mean([x.site_w for x in live.cluster.samples if from_s < x.t_s <= to_s])


def test_wide_swings_are_held_from_just_before_the_end_until_the_others_are_back():
    live, gangs = swinging_site()
    event, end_s = drop(live)
    wait_until(live, end_s - 6)
    assert live.snapshot().cap_w[gangs].min() > 6700
    for at_s in (0, 3):
        wait_until(live, end_s + at_s)
        assert live.snapshot().cap_w[gangs].max() < LIGHT_W
        assert live.leader.ramp.book.room_w > 0.8 * RAMP_W
    wait_until(live, end_s + 20)
    assert live.snapshot().cap_w[gangs].min() == 7400
    assert power_w(live, end_s + 2, end_s + 6) - power_w(live, end_s - 1, end_s) > 2.4 * RAMP_W
    assert steepest_after_w(live, end_s - 6) <= RAMP_W
    live.assert_kept(event)


def test_what_the_held_jobs_give_up_goes_to_other_jobs_and_is_not_over_delivered():
    live, gangs = swinging_site()
    _, end_s = drop(live)
    wait_until(live, end_s)
    held_w = (6500 - live.snapshot().cap_w[gangs]).sum()
    assert power_w(live, end_s - 12, end_s - 8) - power_w(live, end_s - 1, end_s) < held_w / 2


def test_no_job_is_held_for_a_short_return():
    live, gangs = swinging_site()
    _, end_s = drop(live, seconds_of_ramp=2)
    wait_until(live, end_s)
    assert live.snapshot().cap_w[gangs].min() > 6700


def test_held_jobs_are_let_go_if_the_window_is_made_longer():
    live, gangs = swinging_site()
    _, end_s = drop(live)
    wait_until(live, end_s - 1)
    assert live.snapshot().cap_w[gangs].max() < LIGHT_W
    live.ask(api.AmendEvent("e", 1, hold_s=60))
    live.wait(20)
    assert np.mean(live.snapshot().cap_w[gangs] > 6700) > 0.9, "the target has room for nearly all"


def test_held_jobs_are_let_go_if_the_rest_of_the_climb_waits_for_something_else():
    live, gangs = swinging_site()
    _, end_s = drop(live)
    wait_until(live, end_s)
    others = np.setdiff1d(np.arange(138), gangs)
    # As before a save, these servers may not be raised.
    live.leader.ramp._saves.ceiling_w[others] = live.snapshot().cap_w[others]
    live.wait(12)
    assert np.median(live.snapshot().cap_w[others]) < 6000
    assert live.snapshot().cap_w[gangs].min() > 6700


def test_a_new_leader_in_the_middle_of_a_return_brings_everything_back_within_the_limit():
    live, _ = swinging_site()
    _, end_s = drop(live)
    wait_until(live, end_s + 1)
    live.cluster.leader().kill()
    live.wait(25)
    assert live.snapshot().cap_w.min() == 7400
    assert steepest_after_w(live, end_s) <= RAMP_W


@pytest.mark.parametrize("true_busy_w", [5600, 6100, 6900])
def test_a_cold_start_keeps_the_limit_though_the_gangs_are_not_as_declared(true_busy_w):
    live, _ = swinging_site(replace(TRAINING, true_busy_w=true_busy_w))
    assert steepest_after_w(live, -np.inf) <= RAMP_W
    assert not pioneers(live.snapshot()).any()


def test_a_cold_start_takes_under_twice_what_the_limit_needs_and_fifteen_seconds():
    live, _ = swinging_site()
    t_s, site_w = np.array([(x.t_s, x.site_w) for x in live.cluster.samples]).T
    cold_w, free_w = 138 * 4650, power_w(live, t_s[-1] - 8, t_s[-1])
    there = (site_w > cold_w + 0.95 * (free_w - cold_w)) & (t_s > t_s[0] + 5)
    assert t_s[there][0] - t_s[0] < 2 * (free_w - cold_w) / RAMP_W + 15
