"""Prices over the tree of scopes, against a search of every choice of caps."""

from itertools import product

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.control.plan.test_spread_jobs import EXACT
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.plan.planner import Planner
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup, JobProfile, ServerGroup


@pytest.fixture(scope="module")
def view():
    """Two halls of six servers in racks of two. Two jobs span the halls, and two stay in one."""
    jobs = (
        JobGroup("work", 1, nodes=6, weight=1.1, pausable=False, spread=True),
        JobGroup("work", 1, nodes=2, weight=0.9, pausable=False, spread=True),
        JobGroup("work", 2, nodes=2, weight=1.2, pausable=False),
    )
    return LiveSite(12, layout={"halls": 2, "rack_size": 2}, physics=EXACT, jobs=jobs).snapshot()


def drawn_aims_w(view, seed):
    rng, tree = np.random.default_rng(seed), view.inventory.scopes
    scopes = rng.choice(np.arange(WHOLE_SITE, tree.halls + 3), rng.integers(2, 5), replace=False)
    return {int(x): tree.within(x).sum() * WORK.busy_w * rng.uniform(0.8, 0.99) for x in scopes}


def best_value(view, aims_w):
    units = view.units
    caps_w = np.array(list(product(np.linspace(GPU.min_cap_w, WORK.busy_w, 16), repeat=4)))
    for scope, aim_w in aims_w.items():
        caps_w = caps_w[caps_w @ (units.size * units.share_within(scope)) <= aim_w]
    speeds = ((caps_w - GPU.idle_w) / (WORK.busy_w - GPU.idle_w)) ** WORK.slowdown
    return (speeds @ units.value).max()


@pytest.mark.parametrize("seed", range(30))
def test_limits_on_the_site_halls_and_racks_are_all_met_at_the_least_cost(view, seed):
    aims_w, tree = drawn_aims_w(view, seed), view.inventory.scopes
    plan = Planner(view, view.now, aims_w).solve(aims_w)
    for scope, aim_w in aims_w.items():
        assert tree.total(np.minimum(plan.cap_w, WORK.busy_w) - 1, scope) <= aim_w
    assert plan.meets_aims and plan.speed @ view.units.value >= 0.998 * best_value(view, aims_w)


def test_a_job_on_two_types_of_server_gets_the_caps_that_give_both_one_speed():
    kinds = ServerGroup("gpu", 2, 1000, 3000, 7000), ServerGroup("cpu", 2, 200, 400, 1300)
    feeding = JobProfile("feed", "cpu", busy_w=1200, slowdown=0.2)
    live = LiveSite(server_types=kinds, workloads=(WORK, feeding), jobs=(), physics=EXACT)
    for workload, kind in (("work", "gpu"), ("feed", "cpu")):
        spec = JobSpec(workload, servers=2, pause="never", external="slurm:1")
        live.ask(api.SubmitJob(kind, spec, (f"{kind}-00000", f"{kind}-00001")))
    live.wait(1)
    view = live.snapshot()
    plan = Planner(view, view.now, [WHOLE_SITE]).solve({WHOLE_SITE: 12_000})
    gpu_w, cpu_w = (plan.cap_w[view.inventory.site.index_of[f"{x.name}-00000"]] for x in kinds)
    assert view.units.size.tolist() == [4]
    assert 2 * (gpu_w + cpu_w) == pytest.approx(12_000, abs=4)
    assert ((gpu_w - 1000) / 5100) ** 0.45 == pytest.approx(((cpu_w - 200) / 1000) ** 0.2, abs=1e-3)
