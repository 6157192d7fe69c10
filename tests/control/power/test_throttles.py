"""Who is throttled and how far, and what the site then truly draws."""

from dataclasses import replace as copy_with

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.ramp.sites import steady, steepest_after_w, throttled_site
from tests.lab.backends.simulated.sites import GPU, WORK, accepted, cut, offer, play, site
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.plan.planner import Planner
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.traits import traits_of
from wattlease.ledger.records import JobRecord
from wattlease.model.jobs import JobSpec
from wattlease.model.leases import DIPPING
from wattlease.model.lever import LEAST_RUN
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

CAPPABLE_W = WORK.busy_w - GPU.min_cap_w
TOUCHY = replace(WORK, true_timeout_s=3, true_least_run=0.2)
"""It fails if it is stopped for 3 s, or runs for under a fifth of any 20 s."""


def default_jobs(count, **terms):
    return JobGroup("work", count, pause="default", **terms)


def true_shares(live, seconds):
    """A row for each step of the plant, and a column for each server."""
    rows = []
    for _ in range(round(seconds / 0.05)):
        live.wait(0.05)
        rows.append(live.cluster.plant.physics.throttle.copy())
    return np.array(rows)


def test_a_gang_that_would_fill_the_ramp_is_throttled_only_by_a_throttle_that_does_not_pulse():
    its = site_of(site(600, layout={"halls": 3, "ramp_mw_per_s": 0.1}))
    small, large = (traits_of(JobSpec("work", servers=n, checkpoint="api"), its) for n in (8, 9))
    assert small.may_pulse and not large.may_pulse
    assert large.least_share == 0.25 and large.movable and not large.pausable


def plan_for(snapshot, drop_w):
    aim_w = snapshot.top_w.sum() - drop_w
    return Planner(snapshot, snapshot.now, [WHOLE_SITE]).solve({WHOLE_SITE: aim_w})


def test_a_watt_comes_from_a_cap_then_from_a_cheap_throttle_and_never_from_a_useless_one():
    snapshot = LiveSite(12, jobs=(default_jobs(6), default_jobs(6, weight=2))).snapshot()
    cheap = snapshot.units.weight == 1
    assert not plan_for(snapshot, 6000).paused.any()
    plan = plan_for(snapshot, 12 * CAPPABLE_W + 8000)
    assert plan.run.all() and not (plan.paused & ~cheap).any()
    *floored, _ = np.sort(plan.speed[plan.paused])
    assert floored and 0.18 < min(floored) <= max(floored) < 0.25

    left = (snapshot.allocations.weight == 1).astype(np.float32)
    snapshot = copy_with(snapshot, draws=copy_with(snapshot.draws, left=left))
    assert plan_for(snapshot, 1e9).paused.tolist() == (~cheap).tolist()


def test_the_parts_of_a_job_are_paused_together_and_cost_what_the_whole_is_worth():
    live = LiveSite(12, layout={"halls": 2}, jobs=(default_jobs(8, weight=1.5),))
    names, free = live.leader.inventory.names, np.flatnonzero(live.leader.allocations.number == 0)
    spec = JobSpec("work", pause="freeze", external="slurm:7")
    for number, server in enumerate(free[[0, -1]], 100):
        part = JobRecord(
            str(number), number, spec, state="running", token=number, servers=(names[server],)
        )
        live.leader.allocations.job_changed(part)
    snapshot = live.snapshot()
    units = snapshot.units
    [whole] = set(units.row[free[[0, -1]]].tolist())
    assert [units.share_within(hall)[whole] for hall in (0, 1)] == [0.5, 0.5]
    assert units.value[whole] == pytest.approx(2)
    one_hall = Planner(snapshot, snapshot.now, [0]).solve({0: 0.0})
    assert one_hall.paused[whole] and not one_hall.run[free[[0, -1]]].any()


@pytest.mark.parametrize("seed", range(2))
def test_gangs_that_are_a_quarter_of_the_ramp_each_go_down_and_come_back_inside_it(seed):
    jobs = default_jobs(9, nodes=4), default_jobs(4, weight=5)
    events = (offer("e", 15, 1, 12),)
    scenario = site(
        40, seed, {"ramp_mw_per_s": 0.056}, jobs=jobs, events=events, faults=(cut(14.9, 15),)
    )
    assert accepted(play(scenario))["e-offer"] > 0.45


@pytest.mark.parametrize("deadline_s", [1, 10])
def test_a_lone_default_job_offers_no_less_than_its_cap_would(deadline_s):
    sites = (
        LiveSite(3, jobs=(job,)) for job in (default_jobs(1), JobGroup("work", 1, pausable=False))
    )
    throttled, capped = (live.event("e", deadline_s, drop_mw=99).feasible_mw for live in sites)
    assert throttled >= 0.98 * capped


def default_site(servers, **tables):
    layout = {"ramp_mw_per_s": servers / 400}
    return site(servers, layout=layout, jobs=(default_jobs(servers),), **tables)


@pytest.mark.full
@pytest.mark.parametrize("deadline_s", [1, 30])
def test_the_whole_offer_is_kept_with_the_fault_budget_spent(deadline_s):
    story = {"events": (offer("e", 20, deadline_s, 40),), "faults": (cut(20.0, 70),)}
    assert accepted(play(default_site(100, workloads=(TOUCHY,), **story)))["e-offer"] > 0.5


def test_a_throttled_server_that_is_cut_off_keeps_to_its_safe_cap():
    story = {"events": (offer("e", 12, 10, 20),), "faults": (cut(23.0, 18),)}
    assert accepted(play(default_site(20, **story)))["e-offer"] > 0.4


@pytest.mark.parametrize("stuck_share", [0.0, 0.2])
def test_a_throttle_hides_a_stuck_cap_from_its_agent_but_not_from_the_bound(stuck_share):
    physics = PhysicsSettings(true_cap_fail_rate=0.0, true_cap_stuck_share=stuck_share)
    live = throttled_site(20, ramp_w=50_000, physics=physics)
    live.take_offer("e", 10)
    live.wait(25)
    stuck, view = live.cluster.plant.stuck(), live.snapshot()
    assert stuck.sum() == 20 * stuck_share and view.throttled[stuck].all()
    assert not view.draws.capless[~stuck].any()
    assert live.power_mw() * 1e6 <= confirmed(view, view.now)[WHOLE_SITE].high_w


def test_stuck_caps_are_found_as_throttles_are_lifted_and_the_ramp_limit_holds():
    live = throttled_site(20, ramp_w=12_500, physics=PhysicsSettings(cap_stuck_share=0.2))
    since_s, stuck, found = live.world.t_s, live.cluster.plant.stuck(), np.zeros(20, bool)
    live.take_offer("e", 2, hold_s=8)
    for _ in range(100):
        live.wait(0.5)
        found |= live.leader.latest.draws.capless
    assert found[stuck].all() and (true_shares(live, 0.1) == 1).all()
    assert steepest_after_w(live, since_s) <= 12_500


def test_an_event_of_one_second_is_kept_by_throttles_with_no_job_frozen_or_timed_out():
    live = throttled_site(40, ramp_w=50_000, workloads=(TOUCHY,))
    before_mw, event = live.power_mw(), live.take_offer("e", 1)
    assert event.target_mw < 0.45 * before_mw < 40 * GPU.min_cap_w / 1e6
    live.assert_kept(event)
    live.settle()
    assert not any(sample.paused_servers for sample in live.cluster.samples)
    assert live.status().jobs == {"running": 40}
    assert live.cluster.plant.physics.running.all() and (true_shares(live, 0.1) == 1).all()
    assert live.power_mw() == pytest.approx(before_mw)


@pytest.mark.parametrize("least_run", [0.15, 0.25, 0.6])
def test_a_job_that_states_its_least_run_never_goes_under_it(least_run):
    """Not in a dip, which the others make, nor to make up for a cap that is stuck."""
    jobs = default_jobs(10, least_run=least_run), default_jobs(10)
    live = steady(LiveSite(20, jobs=jobs, physics=PhysicsSettings(cap_stuck_share=0.1)))
    stated = live.snapshot().allocations.least_share != LEAST_RUN
    live.cluster.plant.physics.stuck[np.flatnonzero(stated)[0]] = True
    event = live.take_offer("e", 1, hold_s=15)
    least = true_shares(live, 25).min(axis=0)
    assert least_run <= least[stated].min() < 1.02 * least_run
    assert least[~stated].min() < 0.2
    live.assert_kept(event)


@pytest.mark.parametrize("ramp_w", [12_500, 50_000])
@pytest.mark.parametrize("hold_s", [0.5, 10], ids=["during the dips", "after them"])
@pytest.mark.parametrize("nodes", [1, 40])
def test_the_returns_from_dips_and_along_slopes_keep_the_ramp_limit(nodes, hold_s, ramp_w):
    live = throttled_site(40, nodes, ramp_w)
    since_s, before_w = live.world.t_s, live.power_mw() * 1e6
    event = live.take_offer("e", 1, hold_s=hold_s)
    assert true_shares(live, 1).min() < 0.24 and (live.snapshot().flags & DIPPING).any()
    live.wait(hold_s + 10 + 2 * (before_w - event.target_mw * 1e6) / ramp_w)
    assert live.power_mw() * 1e6 == pytest.approx(before_w)
    assert steepest_after_w(live, since_s) <= ramp_w


@pytest.mark.parametrize("deadline_s", [1, 10])
def test_a_type_with_no_throttle_is_offered_for_its_caps_only_and_the_offer_is_kept(deadline_s):
    kinds = (replace(GPU, true_throttle=False),)
    live = throttled_site(20, ramp_w=50_000, server_types=kinds)
    capped = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    event, by_caps = (each.take_offer("e", deadline_s) for each in (live, capped))
    assert 20 * GPU.min_cap_w / 1e6 < event.target_mw == pytest.approx(by_caps.target_mw, rel=0.002)
    live.assert_kept(event)
    assert not any(sample.paused_servers for sample in live.cluster.samples)


def delivery(share, nodes):
    """Over 30 s, of an event of 1 s that asks for this share of the load."""
    live = throttled_site(100, nodes, ramp_w=50_000)
    live.wait(11)
    before_mw = live.power_mw()
    event = live.event("e", 1, hold_s=30, drop_mw=share * before_mw)
    live.assert_kept(event)
    return (before_mw - live.window_mw(event.due, event.end).mean()) / (share * before_mw)


@pytest.mark.full
@pytest.mark.parametrize(("share", "nodes"), [(0.1, 1), (0.2, 1), (0.2, 100)])
def test_a_small_event_of_one_second_delivers_little_more_than_was_asked(share, nodes):
    assert delivery(share, nodes) <= 1.1
