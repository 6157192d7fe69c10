"""A job that swings by several times the ramp limit, judged by the plant's true power."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.cli import status as status_text
from wattlease.cli.event_text import render_event
from wattlease.cli.terminal import print_text
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.privacy import HIDDEN, visible
from wattlease.model.swing_views import SMOOTHED
from wattlease_lab.scenario.schema import JobGroup, JobProfile, PhysicsSettings

pytestmark = pytest.mark.slow

LIMIT_W, NODES = 20_000, 24
SWINGS = JobProfile("swings", "gpu", busy_w=6000, slowdown=0.5, swing=0.2, swing_period_s=6)
SOUND = PhysicsSettings(cap_stuck_share=0)


def large_site(
    profile=SWINGS, smooth=True, physics=SOUND, limit_w=LIMIT_W, pause="default", **more
):
    layout = {"halls": 2, "smooth": smooth, "ramp_mw_per_s": limit_w / 1e6}
    large = JobGroup(
        "swings", 1, NODES, weight=30, pausable=pause != "never", pause=pause, spread=True
    )
    tables = {"workloads": (WORK, profile), "jobs": (large, JobGroup("work", 4))}
    kinds = (replace(GPU, count=NODES + 4, min_cap_w=3000),)
    return LiveSite(layout=layout, physics=physics, server_types=kinds, **tables, **more)


def steepest_w(live, since_s=-np.inf):
    power_w = np.array([x.site_w for x in live.cluster.samples if x.t_s > since_s])
    return max((power_w[apart:] - power_w[:-apart]).max() for apart in range(1, 21))


def work_share(live, since_s):
    return np.mean([x.work_rate / x.work_full for x in live.cluster.samples if x.t_s > since_s])


@pytest.mark.parametrize(
    "profile",
    [
        replace(SWINGS, busy_w=7000, true_busy_w=6000),
        replace(SWINGS, busy_w=5000, true_busy_w=6000),
        replace(SWINGS, swing=0, true_swing=0.2),
        replace(SWINGS, swing_period_s=0.7),
    ],
    ids=["declared too high", "declared too low", "declared steady", "faster than readings"],
)
def test_the_meters_find_the_trough_and_the_limit_holds_from_the_start(profile):
    live = large_site(profile)
    live.wait(12)
    [swing] = live.status().swings
    assert 4800 < swing.cap_w < 4800 + LIMIT_W / NODES and not swing.breaks_ramp
    assert steepest_w(live) < LIMIT_W
    assert steepest_w(live, 0) > LIMIT_W / 3, "it is capped more deeply than the limit needs"
    assert live.ask(api.GetJob("job-1")).why == SMOOTHED


def test_a_swing_that_the_limit_has_room_for_is_left_alone():
    live = large_site(limit_w=100_000)
    live.wait(6)
    assert live.status().swings == [] and work_share(live, 0) > 0.999


def test_status_names_the_job_until_a_site_change_turns_smoothing_on(capsys):
    live = large_site(smooth=False, changeable=True)
    [swing] = (status := live.status()).swings
    assert (swing.job, swing.servers, swing.breaks_ramp) == ("spread:1", NODES, True)
    assert swing.swing_mw == pytest.approx(NODES * 2400e-6, rel=0.05)
    assert status.band_swing_mw == pytest.approx(steepest_w(live, -10) / 1e6, rel=0.05)
    print_text(status_text.render(status))
    assert "Job spread:1 swings by" in capsys.readouterr().out

    assert live.apply(smooth=True).applied
    live.wait(40)
    assert steepest_w(live, 10) < LIMIT_W and not live.status().swings[0].breaks_ramp
    assert live.apply(smooth=False).applied
    live.wait(100)
    assert work_share(live, live.world.t_s - 6) > 0.999


def test_a_new_leader_knows_the_trough_that_an_event_hides():
    live = large_site()
    cap_w, answer = live.status().swings[0].cap_w, live.take_offer("e", 10, hold_s=10)
    live.wait(12)
    live.cluster.leader().kill()
    live.wait(5)
    assert live.snapshot().cap_w.max() < 4500
    assert live.status().swings[0].cap_w == pytest.approx(cap_w, abs=60)
    live.assert_kept(answer)
    live.settle()
    assert steepest_w(live) < LIMIT_W
    assert live.status().baseline_mw == pytest.approx(answer.baseline_mw, rel=0.02)
    assert 0 < live.ask(api.GetTrace("e")).figures.band_swing_mw < LIMIT_W / 1e6


def test_a_cut_off_server_that_cannot_cap_neither_stalls_the_job_nor_has_it_capped():
    """The job allows no throttle, by which that server would otherwise keep to its safe cap."""
    live = large_site(physics=PhysicsSettings(cap_stuck_share=0.04), pause="never")
    [stuck] = np.flatnonzero(live.cluster.plant.stuck())
    assert live.snapshot().units.size[live.snapshot().units.row[stuck]] == NODES
    live.cluster.agents[stuck].kill()
    live.assert_kept(live.event("e", 10, hold_s=20, drop_mw=0.008))
    assert work_share(live, 0) > 0.8


def test_a_refusal_names_the_job_that_holds_the_offer_down_but_not_to_the_grid(capsys):
    refusal = large_site(pause="never").event("e", 10, drop_mw=1)
    holder = refusal.held_down_by[0]
    assert (holder.job, holder.cause, holder.servers) == ("spread:1", "never_paused", NODES)
    assert visible(refusal, "grid").held_down_by[0].job == HIDDEN
    print_text(render_event(refusal))
    assert "job spread:1 on 24 servers" in capsys.readouterr().out
    freed = large_site().event("e", 10, drop_mw=1)
    assert not freed.held_down_by
    assert freed.feasible_mw - refusal.feasible_mw == pytest.approx(holder.held_mw, rel=0.25)


def test_status_says_how_far_and_how_fast_power_falls_with_no_controller():
    live = large_site(replace(SWINGS, swing=0), smooth=False)
    fall, before_mw = live.status().leaderless_fall, live.power_mw()
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(15)
    power_mw = np.array([x.site_w for x in live.cluster.samples if x.t_s > 0]) / 1e6
    assert fall.mw == pytest.approx(before_mw - power_mw[-1], rel=0.03)
    assert fall.mw_per_s == pytest.approx((power_mw[:-20] - power_mw[20:]).max(), rel=0.2)


def test_the_errors_of_meters_are_not_taken_for_a_fast_swing_that_needs_ever_lower_caps():
    live = large_site(replace(SWINGS, swing_period_s=0.7), limit_w=6_600)
    for _ in range(8):
        live.wait(5)
        assert live.snapshot().smoothed.trough_w[0] > 0.94 * 4800
    assert live.snapshot().step_w.max() > 0.015 * 4800, "one scout's meter may be off by more"


def test_a_smoothed_jobs_time_limit_runs_out_but_not_before_it_has_had_its_time():
    kinds = (replace(GPU, count=NODES, min_cap_w=3000),)
    layout = {"smooth": True, "ramp_mw_per_s": LIMIT_W / 1e6}
    live = LiveSite(layout=layout, physics=SOUND, server_types=kinds, workloads=(SWINGS,), jobs=())
    spec = JobSpec("swings", servers=NODES, time_limit_s=30)
    live.ask(api.SubmitJob("timed", spec))
    live.wait(60)
    assert live.ask(api.GetJob("timed")).why == SMOOTHED
    live.wait(200)
    assert "time limit" in live.ask(api.GetJob("timed")).why
