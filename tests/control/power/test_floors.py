"""The floor by hand, against brute force, and against what shedding then reaches."""

from dataclasses import replace
from itertools import combinations
from random import Random

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.limits import Limit
from wattlease.control.plan.levels import levels
from wattlease.control.plan.shedding import Shed
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model.lever import LEAST_SHARE
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

EXACT = PhysicsSettings(
    cap_fail_rate=0, cap_stuck_share=0, throttle_fail_rate=0, meter_noise=0, meter_bias=0
)
FROZEN_W = GPU.idle_w + LEAST_SHARE * (GPU.min_cap_w - GPU.idle_w)
"""All that a promise counts on from a freeze is the throttle that goes with it."""


def floor(live, *timing, **options):
    return live.agenda().floor_cache.floor(WHOLE_SITE, True, *timing, **options)


@pytest.fixture(scope="module")
def mixed():
    jobs = JobGroup("work", 12), JobGroup("work", 4, pausable=False)
    return LiveSite(physics=EXACT, jobs=jobs)


def test_in_one_second_throttles_count_in_full_and_a_silent_server_stays_at_full_draw(mixed):
    settled = 0.55 / EXACT.cap_settle_s
    capping_w = WORK.busy_w - settled * (WORK.busy_w - GPU.min_cap_w)
    frozen_w = GPU.idle_w + LEAST_SHARE * (capping_w - GPU.idle_w)
    expected = 11 * frozen_w + WORK.busy_w + 4 * capping_w + 4 * GPU.idle_w
    assert floor(mixed, 1.0).power_w == pytest.approx(expected, abs=1)


def test_in_ten_seconds_caps_have_settled_and_a_silent_server_has_lapsed(mixed):
    expected = 4 * GPU.idle_w + 11 * FROZEN_W + 5 * GPU.min_cap_w
    assert floor(mixed, 10.0).power_w == pytest.approx(expected, abs=1)


def test_a_gentle_floor_pauses_no_job_that_could_be_parked(mixed):
    expected = 4 * GPU.idle_w + 16 * GPU.min_cap_w
    assert floor(mixed, gentle=True).power_w == pytest.approx(expected, abs=1)


def test_parking_every_job_leaves_only_those_that_cannot_be_paused_and_one_cut_off(mixed):
    expected = 15 * GPU.off_w + 5 * GPU.min_cap_w
    assert floor(mixed).parking.power_w[-1] == pytest.approx(expected, abs=1)


def test_a_real_program_is_counted_on_to_park_only_if_it_says_how_soon_it_can():
    live = LiveSite(physics=EXACT, jobs=(JobGroup("work", 0),))
    common = {"command": ("train",), "pause": "freeze", "checkpoint": "api"}
    live.submit("silent", **common)
    live.submit("stated", pause_s=20, **common)
    live.wait(5)
    parking, allocations = floor(live).parking, live.leader.allocations
    assert [allocations.job_on(head).id for head in parking.heads] == ["stated"]
    assert parking.work_s[1] > 2 * 20, "a failover makes it wait for a second safe point"


def test_a_job_that_must_not_be_slowed_counts_at_its_servers_peak():
    live = LiveSite(physics=EXACT, jobs=(JobGroup("work", 19),))
    live.submit("urgent", full_speed=True, pause="freeze")
    live.wait(15)
    expected = 18 * FROZEN_W + GPU.min_cap_w + GPU.peak_w
    assert floor(live).power_w == pytest.approx(expected, abs=1)


def random_site(seed):
    rng = Random(seed)
    sizes = [rng.choice((1, 1, 1, 2, 4, 7)) for _ in range(12)]
    jobs = tuple(
        JobGroup("work", 1, size, pausable=rng.random() < 0.8, checkpoint_gb=rng.uniform(1, 90))
        for size in sizes
    )
    live = LiveSite(max(40, sum(sizes)), seed=seed, physics=EXACT, jobs=jobs)
    while not live.status().steady:
        live.wait(1)
    return live


@pytest.mark.parametrize("seed", range(6))
def test_no_choice_of_silent_servers_beats_the_floor_for_any_number_of_parked_jobs(seed):
    live = random_site(seed)
    snapshot, parking = live.snapshot(), floor(live).parking
    head, pausable, budget = snapshot.units.head, snapshot.allocations.pausable, 2
    assert snapshot.inventory.silent_budget == budget

    def power_w(parked, silent):
        blocked = np.isin(head, head[silent])
        off = (np.isin(head, parked) & ~blocked) | (head < 0)
        level_w = np.where(off, GPU.off_w, np.where(pausable, FROZEN_W, GPU.min_cap_w))
        level_w[silent] = np.where(head[silent] < 0, GPU.idle_w, GPU.min_cap_w)
        return level_w.sum()

    for count, promised_w in enumerate(parking.power_w):
        choices = map(list, combinations(range(len(head)), budget))
        worst_w = min(
            max(power_w(parking.heads[:fewer], silent) for silent in pairs)
            for pairs in [list(choices)]
            for fewer in {count, parking.needed(promised_w)}
        )
        assert worst_w <= promised_w + 1
        assert promised_w < worst_w + 7 * GPU.idle_w, "and it gives away no more than one gang"


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("left_s", [0.7, 1, 2, 5, 11])
def test_shedding_reaches_every_floor_and_nothing_much_under_it(seed, left_s):
    live = random_site(seed)
    snapshot, lowest_w = live.snapshot(), floor(live, left_s).power_w
    now = snapshot.now
    limit = Limit("e", 0, WHOLE_SITE, lowest_w + 1, lowest_w + 1000, now, now + left_s, now + 60)
    for target_w, reached in ((limit.target_w, True), (0.97 * limit.target_w, False)):
        wanted, shed = levels(replace(limit, target_w=target_w), snapshot), Shed(snapshot)
        shed.bridge(wanted, np.zeros_like(snapshot.run))
        assert (shed.excess_w(wanted) <= 0) == reached


@pytest.mark.parametrize(("jobs", "stuck"), [(2, 1), (4, 1), (20, 2)])
def test_a_small_sites_whole_offer_is_kept_though_a_cap_or_two_are_stuck(jobs, stuck):
    exact_meters = PhysicsSettings(meter_noise=0, meter_bias=0)
    live = LiveSite(jobs, physics=exact_meters, jobs=(JobGroup("work", jobs, pausable=False),))
    live.cluster.plant.physics.stuck[:stuck] = True
    event = live.take_offer("e", 10)
    live.wait(15)
    assert live.power_mw() <= event.target_mw


@pytest.mark.parametrize("servers", [1, 140])
def test_a_drop_that_one_stuck_cap_would_sink_is_refused(servers):
    """The only job may not be paused, and its lowest cap is 1.45 kW under its draw."""
    exact_meters = PhysicsSettings(meter_noise=0, meter_bias=0)
    live = LiveSite(servers, physics=exact_meters, jobs=(JobGroup("work", 1, pausable=False),))
    live.cluster.plant.physics.stuck[:] = True
    refusal = live.event("e", 10, notice_s=20, drop_mw=0.0003)
    assert (refusal.result, refusal.feasible_mw) == ("refused", 0)
