"""Under a site file's default, no gap inside the fault budget takes a rise past the ramp limit."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_gaps import RAMP_W, by_phase
from tests.control.power.test_spare_gangs import site_of_gangs
from tests.control.ramp.test_after_the_window import (
    of_one_phase,
    steepest_after_w,
    take_whole_offer,
    wait_until,
)
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.cli.swing_text import held_down_by
from wattlease.model import slice_gaps
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, JobProfile, ServerGroup

pytestmark = pytest.mark.full
CPU = ServerGroup("cpu", 60, 300, min_cap_w=930, peak_w=1500, boot_s=5, checkpoint_w=90)
SOLVER = JobProfile("solver", "cpu", busy_w=1400, slowdown=0.45)
FITS_W = 30_000
"""The lowest ramp limit, or nearly, under which a site of 100 slices its GPU servers."""


def mixed_site(ramp_w, gpus=40, nodes=1, gap_mw=0.0, seed=1):
    """Stops are measured under a loose ramp limit, for speed."""
    terms = {"pause": "default", "checkpoint_gb": 1e4}
    live = LiveSite(
        changeable=True,
        seed=seed,
        server_types=(replace(GPU, count=gpus), replace(CPU, count=100 - gpus)),
        workloads=(WORK, SOLVER),
        jobs=(
            JobGroup("work", gpus // nodes, nodes, **terms),
            JobGroup("solver", 100 - gpus, **terms),
        ),
        layout={"ramp_mw_per_s": 2},
    )
    while not live.status().steady:
        live.wait(1)
    assert live.apply(ramp_mw_per_s=ramp_w / 1e6, slice_gap_mw=gap_mw).applied
    live.wait(11)
    return live


def crash(live, names):
    for name in names:
        live.cluster.plant.crash(live.cluster.site.index_of[name], live.world.now)


def cut(live, names):
    live.cluster.network.cut.update(names)


def sliced_types(live):
    view = live.snapshot()
    sliced = view.inventory.type[~view.run]
    return {live.cluster.site.server_types[each].name for each in sliced}


def tallest_in_one_phase(live, first=0, slicing=False):
    """Five servers. They are GPU servers if those may be sliced."""
    view = live.snapshot()
    able = ~view.run if slicing else view.allocations.pausable
    names = [
        x for job in by_phase(live) for x in job.servers if able[view.inventory.site.index_of[x]]
    ]
    names = [name for name in names if name.startswith("gpu")] or names
    return (names * 2)[first % max(len(names), 1) :][:5]


@pytest.mark.parametrize("after_s", [-1, 0.5])
def test_servers_crash_as_a_window_ends_on_a_site_that_cannot_afford_their_slices(after_s):
    live = site_of_gangs(pairs=0, lone=100, ramp_w=RAMP_W, gap_mw=0.0)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s + after_s)
    crash(live, of_one_phase(live))
    live.wait(10)
    assert steepest_after_w(live, end_s) <= RAMP_W


@pytest.mark.parametrize(
    ("ramp_w", "after_s"), [(RAMP_W, -1), (RAMP_W, 0), *((FITS_W, x) for x in (-1, 0.5, 2, 4))]
)
def test_sliced_servers_crash_while_power_comes_back(ramp_w, after_s):
    live = mixed_site(ramp_w, gpus=80 if ramp_w == FITS_W else 40)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s - 1)
    assert ("gpu" in sliced_types(live)) == (ramp_w == FITS_W)
    wait_until(live, end_s + after_s)
    lost = tallest_in_one_phase(live, slicing=True)
    assert len(set(lost)) == 5
    crash(live, lost)
    live.wait(10)
    assert steepest_after_w(live, end_s) <= ramp_w


@pytest.mark.parametrize("seed", range(6))
def test_a_drawn_loss_of_one_phase(seed):
    rng = Random(f"{seed} gap")
    ramp_w = rng.choice((FITS_W, rng.uniform(RAMP_W, 2 * FITS_W)))
    live = mixed_site(ramp_w, rng.choice((40, 80)), rng.choice((1, 2)), seed=seed)
    fault, first = rng.choice((cut, crash)), rng.randrange(100)
    after_s, since_s = rng.choice((None, rng.uniform(-12, 0), rng.uniform(0, 8))), live.world.t_s
    if after_s is None:
        fault(live, tallest_in_one_phase(live, first))
    _, end_s = take_whole_offer(live)
    if after_s is not None:
        wait_until(live, end_s + after_s)
        fault(live, tallest_in_one_phase(live, first, slicing=True))
    wait_until(live, end_s + 12)
    live.cluster.network.cut.clear()
    live.wait(20)
    assert steepest_after_w(live, since_s) <= ramp_w


def test_a_site_with_little_room_beside_the_gap_measures_its_stops_and_gets_its_jobs_back():
    jobs = (JobGroup("work", 20, pause="default", checkpoint_gb=1e4),)
    live = LiveSite(jobs=jobs, layout={"ramp_mw_per_s": RAMP_W / 1e6, "slice_gap_mw": 0.0})
    while not live.status().steady:
        live.wait(1)
    live.wait(11)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s - 1)
    assert (~live.snapshot().run).sum() >= 10
    wait_until(live, end_s + 130)
    assert live.snapshot().run.all() and steepest_after_w(live, end_s) <= RAMP_W


def test_the_default_takes_no_slices_from_a_booking():
    live = mixed_site(RAMP_W, gap_mw=None)
    event = live.take_floor("e", 2, notice_s=20, hold_s=10)
    refused = live.apply(slice_gap_mw=0.0)
    assert not refused.applied and "would break event 'e'" in refused.refusals[0]
    assert "slice no job on gpu servers, unless slice_gap_mw = 0.03" in refused.changes
    live.assert_kept(event)
    live.wait(60)
    assert live.apply(slice_gap_mw=0.0).applied


def test_the_setting_that_a_refusal_names_brings_the_slices_back():
    live = mixed_site(2 * RAMP_W, gpus=10, nodes=2)
    refusal = live.event("?", 2, drop_mw=99)
    needed_mw = slice_gaps.needed_mw(live.site_in_force())
    assert f"slice_gap_mw = {needed_mw:g}" in held_down_by(refusal.held_down_by)[0][1]
    assert live.apply(slice_gap_mw=needed_mw).applied
    live.wait(11)
    event, end_s = take_whole_offer(live)
    wait_until(live, end_s - 1)
    assert "gpu" in sliced_types(live)
    live.assert_kept(event)


def plan_under_the_default(seed):
    plan = draw_plan(seed)
    site = replace(plan.scenario.site, slice_gap_mw=0.0)
    return replace(plan, scenario=replace(plan.scenario, site=site))


def slices_inside_the_budget(plan):
    return plan.standard == "budget" and any(x.pause == "default" for x in plan.scenario.jobs)


@pytest.mark.parametrize("nth", range(6))
def test_a_drawn_plan_needs_no_excuse_for_gaps(nth):
    plans = filter(slices_inside_the_budget, map(plan_under_the_default, range(100)))
    outcome = Run([*plans][nth]).play()
    assert not outcome.violations, outcome.violations
