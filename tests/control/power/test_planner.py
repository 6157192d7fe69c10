"""The plan against brute force, and the order in which shedding reaches for each means."""

from itertools import product

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.control.power.test_floors import EXACT
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.budgets import binding
from wattlease.control.limits import Limit
from wattlease.control.plan.levels import levels
from wattlease.control.plan.planner import Planner
from wattlease.control.plan.shedding import Shed
from wattlease.control.scopes import WHOLE_SITE
from wattlease_lab.scenario.schema import JobGroup

WEIGHTS = 1, 3, 9, 27
FULL_W = len(WEIGHTS) * WORK.busy_w


@pytest.fixture(scope="module")
def snapshot():
    jobs = tuple(JobGroup("work", 1, weight=weight) for weight in WEIGHTS)
    return LiveSite(len(WEIGHTS), physics=EXACT, jobs=jobs).snapshot()


def by_weight(snapshot, values):
    return values[np.argsort(snapshot.allocations.weight)].tolist()


def plan_for(snapshot, aim_w, **options):
    return Planner(snapshot, snapshot.now, [WHOLE_SITE], **options).solve({WHOLE_SITE: aim_w})


def best_value(aim_w):
    draws_w = GPU.idle_w, *np.linspace(GPU.min_cap_w, WORK.busy_w, 12)
    every_w = np.array(list(product(draws_w, repeat=len(WEIGHTS))))
    speeds = ((every_w - GPU.idle_w) / (WORK.busy_w - GPU.idle_w)) ** WORK.slowdown
    return (speeds @ WEIGHTS)[every_w.sum(axis=1) <= aim_w].max()


@pytest.mark.parametrize("share", [0.98, 0.93, 0.85, 0.7, 0.55, 0.4])
def test_the_plan_meets_its_aim_and_is_within_one_job_of_the_best(snapshot, share):
    plan = plan_for(snapshot, share * FULL_W)
    draw_w = np.where(plan.paused, GPU.idle_w, np.minimum(plan.cap_w, WORK.busy_w))
    assert draw_w.sum() <= share * FULL_W + len(WEIGHTS), "caps are rounded up to a watt"
    # One price cannot split a job, so the last one paused may have been worth keeping.
    last_paused = (snapshot.allocations.weight * plan.paused).max()
    assert (
        plan.speed @ snapshot.allocations.weight >= best_value(share * FULL_W) - last_paused - 1e-3
    )


def test_a_job_that_must_run_to_be_parked_is_paused_last(snapshot):
    cheapest = snapshot.allocations.weight == 1
    assert by_weight(snapshot, plan_for(snapshot, 0.8 * FULL_W).paused) == [1, 0, 0, 0]
    plan = plan_for(snapshot, 0.8 * FULL_W, spared=cheapest)
    assert by_weight(snapshot, plan.paused) == [0, 1, 0, 0]
    assert plan_for(snapshot, 0.2 * FULL_W, spared=cheapest).paused.all()


def bridged(snapshot, drop_w, left_s, spared=False):
    now = snapshot.now
    limit = Limit("e", 0, WHOLE_SITE, FULL_W - drop_w, FULL_W, now, now + left_s, now + 60)
    wanted, shed = levels(limit, snapshot), Shed(snapshot)
    shed.bridge(wanted, np.full(len(WEIGHTS), spared))
    assert shed.excess_w(wanted) <= 0
    return by_weight(snapshot, shed.run), by_weight(snapshot, shed.cap_w < GPU.peak_w)


def test_a_short_deadline_pauses_the_cheapest_jobs_and_no_more(snapshot):
    assert bridged(snapshot, 7000, 1) == ([0, 0, 1, 1], [1, 1, 0, 0])


def test_spared_jobs_are_capped_before_any_is_paused(snapshot):
    assert bridged(snapshot, 2000, 3, spared=True) == ([1, 1, 1, 1], [1, 1, 0, 0])
    assert bridged(snapshot, 7000, 3, spared=True) == ([0, 1, 1, 1], [1, 1, 1, 1])


@pytest.mark.parametrize("seed", range(20))
def test_a_few_limits_stand_for_any_number(seed):
    rng = np.random.default_rng(seed)
    dues = np.sort(rng.uniform(-20, 14, 60))
    limits = [
        Limit(
            str(n), 0, WHOLE_SITE, rng.uniform(5, 9), 10, due, due, max(due, 0) + rng.uniform(1, 9)
        )
        for n, due in enumerate(dues)
    ]
    kept = binding(limits, 0.0)
    assert len(kept) <= 4
    for limit in limits:
        opens = max(limit.due, 0)
        assert any(x.target_w <= limit.target_w and x.due <= opens <= x.end for x in kept)
