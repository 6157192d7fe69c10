"""Phases, prices and the ramp for sliced jobs."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK, accepted, cut, offer, play, site
from wattlease.control import ramp_limit
from wattlease.control.plan.balance import flips, release_order
from wattlease.control.plan.planner import Planner
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.phases import Phases, phases_for
from wattlease.control.servers.ripple import SLOTS, Pulses
from wattlease.control.servers.traits import traits_of
from wattlease.ledger.records import JobRecord
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.slices import PERIOD_S, SLOT_S
from wattlease.model.stop_curves import StopMeasure
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.schema import JobGroup

PULSE_W = GPU.min_cap_w - GPU.idle_w
GANG_W = 8 * PULSE_W
SITE = site_of(site(600, layout={"halls": 3, "ramp_mw_per_s": 0.1}))


def pulses_of(phases_s, sizes):
    each = np.ones(len(sizes))
    return Pulses(np.array(phases_s), 0.62 * each, 0.14 * each, PULSE_W * np.array(sizes, float))


def mixed_jobs(seed):
    rng = Random(seed)
    sizes = sorted((rng.choice((1, 1, 1, 2, 8)) for _ in range(200)), reverse=True)
    specs = [JobSpec("work", servers=size, weight=rng.choice((1, 5))) for size in sizes]
    return [(spec, [rng.randrange(600)]) for spec in specs]


@pytest.mark.parametrize("seed", range(5))
def test_phases_even_out_the_site_and_each_hall_and_each_price(seed):
    jobs = mixed_jobs(seed)
    pulses = pulses_of(phases_for(SITE, jobs), [spec.servers for spec, _ in jobs])
    halls = np.array([SITE.servers[servers[0]].hall for _, servers in jobs])
    cheap = np.array([spec.weight == 1 for spec, _ in jobs])
    for share in (1.0, cheap, *(halls == hall for hall in SITE.halls)):
        assert np.ptp(pulses.ripple_w(share)) < 1.25 * GANG_W


def test_jobs_that_are_too_large_to_slice_have_different_phases_in_case_their_caps_stick():
    phases_s = phases_for(SITE, [(JobSpec("work", servers=16), [0])] * 3)
    assert np.ptp(pulses_of(phases_s, [1, 1, 1]).ripple_w()) < 2 * PULSE_W


@pytest.mark.parametrize("ended", range(14))
def test_a_new_job_fills_the_gap_of_one_that_has_ended(ended):
    phases, spec = Phases(SITE), JobSpec("work")

    def unevenness():
        return (phases._ripples_w[()] ** 2).sum()

    chosen = [phases.choose(job, spec, 0) for job in range(14)]
    whole, never_ran = unevenness(), Phases(SITE)
    for job in (job for job in range(14) if job != ended):
        never_ran.add(job, spec, 0, chosen[job])
    phases.remove(ended)
    assert phases.choose(99, spec, 0) == never_ran.choose(99, spec, 0)
    assert unevenness() <= whole * (1 + 1e-6)
    assert np.ptp(pulses_of(chosen, [1] * 14).ripple_w(1.0)) < 2 * PULSE_W


def test_the_parts_of_another_schedulers_job_share_a_phase():
    phases, spec = Phases(SITE), JobSpec("work", external="slurm:7")
    phases.choose(1, JobSpec("work"), 0)
    first_s = phases.choose(2, spec, 1)
    assert phases.choose(3, spec, 599) == first_s != phases.choose(4, JobSpec("work"), 2)


def test_a_gang_whose_slices_would_fill_the_ramp_is_only_capped_or_moved():
    small, large = (JobSpec(WORK.name, servers=n, checkpoint="api") for n in (8, 9))
    assert traits_of(small, SITE).pausable
    assert not traits_of(large, SITE).pausable
    assert traits_of(large, SITE).movable


def uneven(seed):
    rng = np.random.default_rng(seed)
    return rng, pulses_of(rng.integers(SLOTS, size=300) * SLOT_S, rng.choice((1, 1, 2, 8), 300))


@pytest.mark.parametrize("seed", range(10))
def test_a_few_cheap_changes_bring_a_ripple_within_bounds(seed):
    rng, pulses = uneven(seed)
    sliced, fixed = (pulses.start_s < 1.2) ^ (rng.random(300) < 0.3), rng.random(300) < 0.2
    cost = np.where(fixed, np.inf, rng.uniform(1, 2, 300))
    assert np.ptp(pulses.ripple_w(sliced)) > 7 * GANG_W
    flipped = flips(pulses, sliced, pulses.ripple_w(sliced), cost, 4 * GANG_W)
    assert np.ptp(pulses.ripple_w(sliced ^ flipped)) <= 4 * GANG_W
    assert not (flipped & fixed).any()
    assert flipped.sum() < len(flipped) / 2


@pytest.mark.parametrize("seed", range(5))
def test_jobs_that_are_queued_by_phase_are_released_in_balance(seed):
    jobs = mixed_jobs(seed)
    pulses = pulses_of(phases_for(SITE, jobs), [spec.servers for spec, _ in jobs])
    pulses = pulses[np.argsort(pulses.start_s)]
    for _ in range(len(jobs) // 3):
        order = release_order(pulses, pulses.ripple_w(), SITE)[:10]
        after_w = pulses.ripple_w() - np.cumsum(pulses[order].each_w(), axis=0)
        assert np.ptp(after_w, axis=1).max(initial=0) <= ramp_limit.most_ripple_w(SITE)
        pulses = pulses[~np.isin(np.arange(len(pulses.start_s)), order)]
    assert len(pulses.start_s) < len(jobs) / 3, "the rest are released in parts"


def test_a_long_queue_first_releases_the_slices_whose_ripple_takes_up_the_ramp():
    even_s, crowded_s = np.linspace(0, PERIOD_S, 200, endpoint=False), np.full(7, 1.0)
    phases_s = [*np.random.default_rng(1).permutation(even_s), *crowded_s]
    pulses = pulses_of(phases_s, np.ones(len(phases_s)))
    first = release_order(pulses, ripple_w := pulses.ripple_w(), SITE)[:6]
    assert np.ptp(ripple_w) < ramp_limit.tolerated_ripple_w(SITE)
    assert np.ptp(ripple_w - pulses[first].ripple_w()) < np.ptp(ripple_w) / 2


def default_jobs(count, **terms):
    return JobGroup("work", count, pause="default", **terms)


def plan_for(snapshot, drop_w, **options):
    aim_w = snapshot.top_w.sum() - drop_w
    return Planner(snapshot, snapshot.now, [WHOLE_SITE], **options).solve({WHOLE_SITE: aim_w})


def test_a_watt_comes_from_a_cap_then_from_a_cheap_slice_and_never_from_a_useless_one():
    jobs = default_jobs(6), default_jobs(6, weight=2)
    snapshot = LiveSite(12, jobs=jobs).snapshot()
    cheap = snapshot.units.weight == 1
    assert not plan_for(snapshot, 6000).paused.any()
    plan = plan_for(snapshot, 12 * (WORK.busy_w - GPU.min_cap_w) + 8000)
    assert plan.paused.any()
    assert not (plan.paused & ~cheap).any()
    assert 0.18 < plan.speed[plan.paused].max() < 0.25

    stop = snapshot.draws.stop._replace(overrun_s=PERIOD_S * (snapshot.allocations.weight == 1))
    snapshot = replace(snapshot, draws=replace(snapshot.draws, stop=stop))
    assert plan_for(snapshot, 1e9).paused.tolist() == (~cheap).tolist()


def test_the_parts_of_a_job_are_paused_together_and_cost_what_the_whole_is_worth():
    live = LiveSite(12, layout={"halls": 2}, jobs=(default_jobs(8, weight=1.5),))
    names, free = live.leader.inventory.names, np.flatnonzero(live.leader.allocations.number == 0)
    spec = JobSpec("work", pause="freeze", external="slurm:7")
    for number, server in enumerate(free[[0, -1]], 100):
        part = JobRecord(
            str(number), number, spec, state="running", token=number, servers=(names[server],)
        )
        part.stop = StopMeasure()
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
def test_a_lone_sliced_job_offers_no_less_than_its_cap_would(deadline_s):
    sites = (
        LiveSite(3, jobs=(job,)) for job in (default_jobs(1), JobGroup("work", 1, pausable=False))
    )
    sliced, capped = (live.event("e", deadline_s, drop_mw=99).feasible_mw for live in sites)
    assert sliced >= 0.98 * capped


def test_no_phase_makes_up_for_a_gang_that_is_too_large_to_be_sliced():
    jobs = [(JobSpec("work", servers=40), [0]), *[(JobSpec("work"), [n]) for n in range(40, 140)]]
    pulses = pulses_of(phases_for(SITE, jobs)[1:], [1] * 100)
    assert np.ptp(pulses.ripple_w()) < GANG_W


@pytest.mark.parametrize("hold_s", [6, pytest.param(30, marks=pytest.mark.full)])
def test_the_gaps_that_ended_jobs_leave_are_filled_within_two_periods(hold_s):
    live = LiveSite(60, jobs=(default_jobs(60),), layout={"ramp_mw_per_s": 0.0125})
    while not live.status().steady:
        live.wait(1)
    live.take_offer("e", 1, hold_s=hold_s)
    live.wait(6)
    for job in Random(3).sample(live.cluster.genesis.running, 30):
        live.send(api.CancelJob(job.id))
    live.wait(2 * PERIOD_S)
    first = len(live.cluster.samples)
    live.wait(10)
    power_w = np.array([each.site_w for each in live.cluster.samples[first:]])
    assert (power_w[20:] - power_w[:-20]).max() <= 12_500


def test_no_phase_makes_up_for_parts_that_are_together_too_large_to_be_sliced():
    parts = [(JobSpec("work", servers=2, external="slurm:7"), [n]) for n in range(0, 40, 2)]
    jobs = [*parts, *[(JobSpec("work"), [n]) for n in range(40, 140)]]
    pulses = pulses_of(phases_for(SITE, jobs)[len(parts) :], [1] * 100)
    assert np.ptp(pulses.ripple_w()) < GANG_W
