from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.ramp.book import RampBook
from wattlease.control.ramp.claims import Cause, Course, RiseClaims, StandingClaims
from wattlease.control.swing_sums import Swings
from wattlease.model import api
from wattlease.model.site import ServerType, Site
from wattlease.model.timing import Ratings
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.scenario.schema import JobGroup, JobProfile

SITE = Site("site", (), (), (), (), (), (), ramp_mw_per_s=1.0)
STEP_S = 0.01


def quiet_book(site=SITE, steps_w=(), period_s=600.0):
    book = RampBook(site, 0.0)
    book.stand(StandingClaims(Swings.of(np.array(steps_w), period_s)), site.ratings, 0.0)
    return book


def take(book, each_w, now, course=Course.STEP, **more):
    """How many of these raises it grants."""
    watts = np.outer(np.arange(len(Course)) == course, each_w)
    return book.grant(RiseClaims(Cause.RAISE, watts, now, now + SITE.timing.raise_s, **more), now)


@pytest.mark.parametrize("seed", range(20))
def test_no_mix_of_quick_slow_and_late_rises_passes_the_limit_in_any_second(seed):
    rng, ramp, now = Random(seed), quiet_book(), 0.0
    times = np.arange(0, 40, STEP_S)
    power_w = np.zeros(len(times))
    while now < 30:
        quick, each_w = rng.random() < 0.5, np.full(rng.choice((20, 2000)), 2000.0)
        count = take(ramp, each_w, now, Course.STEP if quick else Course.CAP)
        lands = now + rng.choice((0, SITE.timing.raise_s))
        takes_s = rng.choice((STEP_S, 0.2 if quick else 2.0))
        power_w += count * 2000 * np.clip((times - lands) / takes_s, 0, 1)
        now += rng.uniform(0.05, 0.5)
    second = round(1 / STEP_S)
    assert (power_w[second:] - power_w[:-second]).max() <= 1e6
    assert power_w[-1] > 10.5e6
    assert power_w[-1] > 28 * ramp.sure_w_per_s(Swings())


def test_a_new_leader_assumes_that_the_old_one_spent_the_budget():
    ramp, each_w = quiet_book(), np.full(100, 1000.0)
    assert take(ramp, each_w, 1.0) == 0
    assert take(ramp, each_w, 3.0) == 100


def test_the_jobs_own_swings_come_out_of_the_budget():
    ramp = quiet_book(steps_w=[25_200.0] * 24, period_s=4.0)
    assert ramp.room_w == pytest.approx(0.6e6, rel=0.01)


def test_a_slow_swing_has_room_for_its_whole_step():
    ramp = quiet_book(steps_w=[0.4e6])
    assert ramp.room_w <= SITE.ramp_mw_per_s * 1e6 - 0.4e6


def test_rises_slow_down_to_leave_room_for_a_swing_that_nearly_fills_the_limit():
    ramp = quiet_book(steps_w=[0.85e6])
    assert 0 < ramp.room_w <= SITE.ramp_mw_per_s * 1e6 - 0.85e6


def test_a_checkpoint_is_charged_in_full_under_a_cap_that_has_yet_to_settle():
    live, servers = LiveSite(jobs=(JobGroup("work", 20, pausable=False),)), np.arange(20)
    live.take_offer("e", 10)
    assert live.snapshot().checkpoint_rise_w(servers).min() == GPU.checkpoint_w
    live.wait(10)
    assert np.median(live.snapshot().checkpoint_rise_w(servers)) == 0


def test_the_pace_has_no_jump_as_a_swing_nears_the_limit_and_passes_it():
    budgets_w = []
    for step_w in np.arange(0.5e6, 2e6, 1e4):
        ramp = quiet_book(steps_w=[step_w])
        budgets_w.append(ramp.room_w)
        assert step_w > 0.95e6 or ramp.room_w + step_w <= 1e6
    assert np.abs(np.diff(budgets_w)).max() < 0.02e6


@pytest.mark.parametrize("seed", range(10))
def test_resumes_that_land_at_their_slowest_leave_room_for_boots_that_land_at_once(seed):
    kind = ServerType("gpu", GPU.idle_w, 1.5 * GPU.idle_w, GPU.peak_w)
    ratings = Ratings(pause_settle_s=0.5, cap_fail_rate=0, cap_stuck_share=0)
    rng, ramp = Random(seed), quiet_book(replace(SITE, server_types=(kind,), ratings=ratings))
    times, each_w, now = np.arange(0, 40, STEP_S), np.full(2000, 2000.0), 0.0
    power_w = np.zeros(len(times))
    while now < 30:
        if rng.random() < 0.5:
            power_w += take(ramp, each_w, now) * 2000 * (times >= now)
        else:
            lands = now + SITE.timing.raise_s
            power_w += take(ramp, each_w, now) * 2000 * np.clip(2 * (times - lands), 0, 1)
        now += rng.uniform(0.05, 0.5)
    second = round(1 / STEP_S)
    assert (power_w[second:] - power_w[:-second]).max() <= 1e6


def stray_gang(period_s, seed=1, **truth):
    """Eight servers that no job of the ledger's explains, each stepping by 2.5 kW."""
    phased = JobProfile("phased", "gpu", 5000, 0.5, swing=0.25, swing_period_s=period_s, **truth)
    live = LiveSite(
        8, seed=seed, workloads=(phased,), jobs=(JobGroup("phased", 1, 8, registered=False),)
    )
    return live, lambda: 2 * live.leader.ramp.sure_w_per_s(live.snapshot())


def test_load_of_no_known_job_gets_room_for_the_step_that_it_has_shown():
    live, pace_w = stray_gang(12, true_busy_w=4000)
    live.wait(20)
    assert 0 < pace_w() <= 50_000 - 8 * 2000


def test_the_next_leader_keeps_that_room_before_it_has_seen_a_step():
    live, pace_w = stray_gang(200, true_busy_w=4000)
    before_mw = live.power_mw()
    while abs(live.power_mw() - before_mw) < 0.01:
        live.wait(1)
    live.wait(5)
    live.cluster.leader().kill()
    live.wait(10)
    assert 0 < pace_w() <= 50_000 - 8 * 2000


def test_it_gets_room_before_its_first_step_if_it_resembles_a_declared_workload():
    gangs = (stray_gang(1e5, seed) for seed in range(2, 20))
    pace_w = next(pace_w for live, pace_w in gangs if live.power_mw() < 8 * 5000 / 1e6)
    assert 0 < pace_w() <= 50_000 - 8 * 2500


def test_jobs_that_fall_to_idle_in_a_save_come_back_within_the_limit():
    jobs = (JobGroup("work", 12, checkpoint_every_s=1e6),)
    live = LiveSite(12, jobs=jobs, layout={"ramp_mw_per_s": 0.012})
    physics, idle = live.cluster.plant.physics, replace(WORK, busy_w=GPU.idle_w)
    for job in live.cluster.genesis.running:
        live.send(api.CheckpointJob(job.id))
    saved = set()
    for _ in range(1500):
        live.wait(0.05)
        for column in set(np.flatnonzero(physics.moving).tolist()) - saved:
            saved.add(column)
            physics.load(column, idle, 0.0)
            live.world.after(3, physics.load, column, WORK, 0.0)
    assert len(saved) == 12
    power_w = np.array([sample.site_w for sample in live.cluster.samples if sample.t_s > 0])
    assert (power_w[20:] - power_w[:-20]).max() <= 12_000


def test_a_gang_is_raised_whole_unless_it_is_larger_than_the_budget():
    ramp, each_w = quiet_book(), np.full(12, 1e5)
    assert take(ramp, each_w, 10.0, unit=np.arange(12) // 6) == 6
    assert take(ramp, each_w[:6], 10.2, unit=np.zeros(6, int)) == 0
    assert take(ramp, each_w, 20.0, unit=np.zeros(12, int)) == 9


def test_the_last_rank_of_a_gang_that_is_resumed_in_parts_has_the_ramp_to_itself():
    """The others may have been waiting for it, and then all rise together."""
    jobs = (
        JobGroup("work", 1, nodes=5, weight=3),
        JobGroup("work", 7),
        JobGroup("work", 4, weight=9),
    )
    live = LiveSite(16, jobs=jobs, layout={"ramp_mw_per_s": 0.018})
    live.wait(20)
    live.take_offer("e", 10, hold_s=2)
    live.wait(11)
    running, gang = live.cluster.plant.physics.running, live.leader.allocations.servers_of[1]
    assert not running[gang].any()
    waking = []
    for _ in range(300):
        live.wait(0.05)
        waking.append(running.sum() - running[gang].sum() * (not running[gang].all()))
    assert running.all()
    power_w = np.array(waking) * (GPU.min_cap_w - GPU.idle_w)
    assert (power_w[20:] - power_w[:-20]).max() <= 18_000


def test_jobs_that_came_to_want_more_while_they_were_capped_rise_within_the_limit():
    work = replace(WORK, busy_w=5000)
    jobs, layout = (JobGroup("work", 16, pausable=False),), {"ramp_mw_per_s": 0.01}
    live = LiveSite(16, workloads=(work,), jobs=jobs, layout=layout)
    assert live.event("e", 10, hold_s=5, limit_mw=0.078).result == "accepted"
    live.wait(12)
    for column in range(16):
        live.cluster.plant.physics.load(column, replace(work, busy_w=7000), 0.0)
    live.settle(at_least_s=20)
    power_w = np.array([sample.site_w for sample in live.cluster.samples if sample.t_s > 0])
    assert power_w[-1] == pytest.approx(16 * 7000)
    assert (power_w[20:] - power_w[:-20]).max() <= 10_000


def test_a_saves_room_is_kept_for_the_whole_second_in_which_its_job_comes_back():
    live = LiveSite(1, jobs=(JobGroup("work", 1, checkpoint_gb=1, checkpoint_every_s=1e6),))
    physics, kept_s = live.cluster.plant.physics, []
    for _ in range(10):
        live.wait(3.13)
        live.send(api.CheckpointJob(live.cluster.genesis.running[0].id))
        while not physics.moving[0]:
            live.wait(0.01)
        physics.load(0, replace(WORK, busy_w=GPU.idle_w), 0.0)
        live.wait(0.3)
        physics.load(0, WORK, 0.0)
        back_s = live.world.t_s
        while live.leader.ramp.book.standing.overdue_w:
            live.wait(0.01)
        kept_s.append(live.world.t_s - back_s)
    assert min(kept_s) >= 1


def test_unbroken_saves_do_not_keep_a_large_gang_from_coming_back():
    saver = JobGroup("work", 2, pausable=False, checkpoint_every_s=1)
    savers = (replace(saver, checkpoint_gb=size_gb) for size_gb in (20, 30, 50, 70))
    jobs = (JobGroup("work", 1, nodes=10), *savers)
    live = LiveSite(18, jobs=jobs, layout={"ramp_mw_per_s": 0.036})
    live.wait(20)
    live.take_offer("e", 10, hold_s=2)
    live.wait(11)
    running, gang = live.cluster.plant.physics.running, live.leader.allocations.servers_of[1]
    assert not running[gang].any()
    live.wait(20)
    assert running[gang].all()
    last = live.leader.ledger.state.jobs[2].checkpoint.number
    live.wait(15)
    assert live.leader.ledger.state.jobs[2].checkpoint.number > last


@pytest.mark.parametrize("light_since", ["before", "the save"])
def test_a_save_keeps_the_ramp_only_until_its_job_draws_what_it_did_before(light_since):
    gang = JobGroup("work", 1, nodes=5, pausable=False, checkpoint_every_s=1e6, checkpoint_gb=1)
    live = LiveSite(6, jobs=(gang,), layout={"ramp_mw_per_s": 0.027})
    physics = live.cluster.plant.physics

    def go_light():
        for column in range(5):
            physics.load(column, replace(WORK, busy_w=1800), 0.0)

    if light_since == "before":
        go_light()
    live.wait(5)
    live.ask(api.CheckpointJob(live.cluster.genesis.running[0].id))
    while not physics.moving[0]:
        live.wait(0.01)
    go_light()
    live.submit("new", pause="never")
    live.wait(15)
    assert physics.running.sum() == (6 if light_since == "before" else 5)


def test_a_gang_that_would_come_back_over_the_limit_is_only_capped():
    live = LiveSite(10, jobs=(JobGroup("work", 1, nodes=5),), layout={"ramp_mw_per_s": 0.01})
    live.wait(20)
    assert "ramp limit" in live.ask(api.MoveJob(live.cluster.genesis.running[0].id)).message
    before_mw = live.power_mw()
    live.take_offer("e", 10, hold_s=2)
    live.wait(11)
    assert live.power_mw() < before_mw - 0.005
    assert live.cluster.plant.physics.running.sum() == 5
    live.wait(30)
    assert live.power_mw() == pytest.approx(before_mw)
    assert not any(sample.paused_servers for sample in live.cluster.samples)


def steepest_w(live, since_s):
    power_w = np.array([each.site_w for each in live.cluster.samples if each.t_s > since_s])
    return (power_w[20:] - power_w[:-20]).max()


def test_the_limit_holds_when_jobs_that_idled_for_their_moves_are_released_together():
    jobs = (JobGroup("work", 6, checkpoint_every_s=1e6, checkpoint_gb=100),)
    live = LiveSite(12, jobs=jobs, layout={"ramp_mw_per_s": 0.0125})
    physics, since_s, held = live.cluster.plant.physics, live.world.t_s, set()
    for job in live.cluster.genesis.running:
        live.send(api.MoveJob(job.id))
    for _ in range(800):
        live.wait(0.05)
        ranks = enumerate(server.agent.hardware.scan() for server in live.cluster.servers)
        for at, rank in ranks:
            if rank and bool(rank.held) != (at in held):
                held ^= {at}
                physics.load(at, replace(WORK, busy_w=GPU.idle_w) if rank.held else WORK, 0.0)
        for store in live.cluster.stores if len(held) >= 4 else ():
            store.kill()
    assert not any(store.alive for store in live.cluster.stores), "too few were held"
    assert steepest_w(live, since_s) <= 12_500
    assert not held


def test_servers_are_not_switched_on_into_the_room_that_is_kept_for_a_save():
    gang = JobGroup("work", 1, nodes=2, pausable=False, checkpoint_every_s=1e6, checkpoint_gb=1)
    live = LiveSite(18, jobs=(gang,), layout={"ramp_mw_per_s": 0.012})
    physics, gang = live.cluster.plant.physics, live.leader.allocations.servers_of[1]
    assert live.event("e", 60, hold_s=600, limit_mw=0.018).result == "accepted"
    live.wait(65)
    assert live.status().servers.off >= 12
    live.ask(api.CheckpointJob(live.cluster.genesis.running[0].id))
    while not physics.moving[gang].any():
        live.wait(0.01)
    for column in gang:
        physics.load(column, replace(WORK, busy_w=GPU.idle_w), 0.0)
    live.ask(api.CancelEvent("e"))
    since_s, low_mw = live.world.t_s + 1, 1.0
    for _ in range(120):
        live.wait(0.05)
        low_mw = min(low_mw, live.power_mw())
        if live.power_mw() > low_mw + 0.004:  # It comes back in the thick of any boots.
            break
    for column in gang:
        physics.load(column, WORK, 0.0)
    live.wait(40)
    assert live.status().servers.off == 0
    assert steepest_w(live, since_s) <= 12_000


@pytest.mark.parametrize("distance_s", [0.08, 0.11])
def test_jobs_come_back_within_the_limit_though_the_relays_are_far_away(distance_s):
    live = LiveSite(layout={"ramp_mw_per_s": 0.02})
    before_mw = live.power_mw()
    for relay in live.cluster.relays:
        far = NetworkConditions(node=relay.name, distance_s=distance_s)
        live.cluster.network.conditions.append(far)
    live.wait(20)
    live.take_offer("e", 10, hold_s=5)
    live.wait(14)
    assert live.power_mw() < before_mw / 2
    live.wait(40)
    assert live.power_mw() == pytest.approx(before_mw)
    assert steepest_w(live, 0) <= 20_000
