"""Phases, prices and the ramp for sliced jobs."""

from random import Random

import numpy as np
import pytest

from tests.lab.backends.simulated.sites import GPU, WORK, site
from wattlease.control.fleet.phases import Phases, phases_for
from wattlease.control.fleet.ripple import SLOTS, Pulses
from wattlease.control.fleet.traits import traits_of
from wattlease.control.power.balance import flips, release_order
from wattlease.model.jobs import JobSpec
from wattlease.model.slices import PERIOD_S, SLOT_S
from wattlease_lab.scenario.genesis import site_of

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
        assert np.ptp(pulses.ripple_w(share)) < 2 * GANG_W


def test_a_new_job_takes_the_place_of_one_that_has_ended():
    phases, spec = Phases(SITE), JobSpec("work")
    chosen = [phases.choose(job, spec, 0) for job in range(14)]
    phases.remove(5)
    apart_s = abs(phases.choose(99, spec, 0) - chosen[5])
    assert min(apart_s, PERIOD_S - apart_s) <= 6 * SLOT_S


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
    assert flipped.sum() < 100


@pytest.mark.parametrize("seed", range(5))
def test_jobs_that_are_queued_by_phase_are_released_in_balance_to_the_last(seed):
    jobs = mixed_jobs(seed)
    pulses = pulses_of(phases_for(SITE, jobs), [spec.servers for spec, _ in jobs])
    pulses = pulses[np.argsort(pulses.start_s)]
    for _ in range(len(jobs) // 3):
        order = release_order(pulses, pulses.ripple_w(), SITE)[:10]
        after_w = pulses.ripple_w() - np.cumsum(pulses[order].each_w(), axis=0)
        assert np.ptp(after_w, axis=1).max(initial=0) <= 2.5 * GANG_W
        pulses = pulses[~np.isin(np.arange(len(pulses.start_s)), order)]
    assert not len(pulses.start_s)
