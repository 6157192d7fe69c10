"""A job that lies in several halls is planned, bounded and ramped as one, by the plant's truth."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK, accepted, cut, offer, play, site
from wattlease.control.bounds.allowances import swings_within_w
from wattlease.control.scopes import WHOLE_SITE
from wattlease_lab.scenario.schema import JobGroup, JobProfile, PhysicsSettings, ScenarioFault

EXACT = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0, meter_noise=0, meter_bias=0)
SWINGS = JobProfile("swings", "gpu", busy_w=6100, slowdown=0.45, swing=0.15, swing_period_s=6)
LEADER_LOST = ScenarioFault("kill", "leader", on_accept="e", for_s=10)


def spread_servers(live):
    return [server for job in live.cluster.genesis.running if job.spread for server in job.servers]


def test_a_limit_on_one_hall_gives_a_spread_job_one_cap_in_every_hall():
    jobs = JobGroup("work", 1, nodes=12, pausable=False, spread=True), JobGroup("work", 6, weight=9)
    live = LiveSite(18, layout={"halls": 3}, physics=EXACT, jobs=jobs)
    answer, its = live.event("e", 10, hall="1", drop_mw=0.003), spread_servers(live)
    live.wait(20)
    cap_w = live.snapshot().cap_w
    assert np.ptp(cap_w[its]) <= 1 and GPU.min_cap_w < cap_w[its[0]] < WORK.busy_w - 500
    assert np.delete(cap_w, its).min() >= WORK.busy_w
    live.assert_kept(answer)


@pytest.mark.parametrize("deadline_s", [1, 10])
def test_a_hall_does_not_slow_a_whole_spread_job_for_the_few_watts_that_it_has_there(deadline_s):
    """It has the lower weight, but four of its servers lose work for each that gives."""
    jobs = JobGroup("work", 1, nodes=12, spread=True), JobGroup("work", 12, weight=2)
    live = LiveSite(24, layout={"halls": 4}, physics=EXACT, jobs=jobs)
    answer = live.event("e", deadline_s, hall="2", drop_mw=0.002)
    assert live.snapshot().run[spread_servers(live)].all()
    live.wait(20)
    assert live.snapshot().cap_w[spread_servers(live)].min() >= WORK.busy_w
    live.assert_kept(answer)


@pytest.mark.parametrize("deadline_s", [1, 10])
def test_a_spread_job_is_paused_and_resumed_in_every_hall_or_in_none(deadline_s):
    jobs = JobGroup("work", 1, nodes=6, spread=True), JobGroup("work", 6, weight=50)
    live = LiveSite(12, layout={"halls": 3}, physics=EXACT, jobs=jobs)
    answer, running = live.event("e", deadline_s, 8, hall="2", drop_mw=0.009), []
    for _ in range(60):
        live.wait(0.5)
        running.append(int(live.snapshot().run[spread_servers(live)].sum()))
    assert set(running) == {0, 6} and running[-1] == 6
    live.assert_kept(answer)


def swinging_in_many_halls(singles):
    """With so many parts, swings that counted as independent would be thought to cancel."""
    spread = JobGroup("swings", 1, nodes=36, weight=50, pausable=False, spread=True)
    return {"workloads": (WORK, SWINGS), "jobs": (spread, JobGroup("work", singles))}


def test_the_cover_for_a_spread_jobs_swing_is_all_that_the_plant_shows():
    layout = {"halls": 36, "ramp_mw_per_s": 0.1}
    live = LiveSite(72, layout=layout, physics=EXACT, **swinging_in_many_halls(36))
    live.wait(12)
    true_w = np.ptp([sample.site_w for sample in live.cluster.samples if sample.t_s > 0]) / 2
    view = live.snapshot()
    assert swings_within_w(view, view.job_swing_w, WHOLE_SITE) == pytest.approx(true_w, rel=0.03)
    assert swings_within_w(view, view.job_swing_w, 5) == pytest.approx(true_w / 36, rel=0.03)
    live.assert_kept(live.event("e", 10, 15, drop_mw=0.06))


@pytest.mark.parametrize("seed", range(2))
def test_power_comes_back_with_room_in_the_ramp_for_the_whole_of_a_spread_jobs_swing(seed):
    layout, events = {"halls": 36, "ramp_mw_per_s": 0.09}, (offer("e", 15, 10, 8),)
    assert accepted(play(site(72, seed, layout, events=events, **swinging_in_many_halls(36))))


@pytest.mark.parametrize("hall", [None, 1])
@pytest.mark.parametrize("pause", ["never", "freeze", "default"])
def test_all_that_is_offered_beside_spread_jobs_is_kept_through_a_cut_and_a_failover(pause, hall):
    terms = {"pause": pause, "pausable": pause != "never"}
    jobs = JobGroup("work", 2, nodes=6, spread=True, **terms), JobGroup("work", 30, **terms)
    layout, events = {"halls": 3, "ramp_mw_per_s": 0.1}, (offer("e", 15, 10, 12, hall=hall),)
    figures = play(
        site(42, 1, layout, jobs=jobs, events=events, faults=(cut(14.9, 20), LEADER_LOST))
    )
    assert accepted(figures)["e-offer"] > (0.1 if pause == "never" else 0.3)
