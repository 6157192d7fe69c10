"""A drop that is asked for while an earlier event still holds the site, or it is coming back."""

import pytest
from msgspec.structs import replace

from tests.control.live import DAY_S, LiveSite
from tests.control.power.test_booked_drops import JOB_MW, restart_controllers
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.ledger.loads import LoggedLoads
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.generator import random_scenario
from wattlease_lab.scenario.schema import JobGroup


def test_a_drop_never_counts_on_the_declared_draw_of_lighter_jobs_that_have_replaced_others():
    light = replace(WORK, name="light", true_busy_w=3000)
    live = LiveSite(8, workloads=(WORK, light), jobs=(JobGroup("work", 8),))
    first = live.event("first", 5, hold_s=100, drop_mw=0.001)
    assert first.result == "accepted"
    for number in range(2):
        live.ask(api.SubmitJob(f"new{number}", JobSpec("light")))
    live.end_jobs(2)
    for _ in range(200):
        if "queued" in live.status().jobs:
            live.wait(0.1)
    assert live.status().jobs["running"] == 8
    # Until a meter has read the new jobs, nothing can tell their draw, so they count as idle.
    unread_mw, true_mw = ((6 * WORK.busy_w + 2 * each_w) / 1e6 for each_w in (GPU.idle_w, 3000))
    for second in range(12):
        event = live.event(f"e{second}", 10, notice_s=DAY_S, drop_mw=0.005)
        assert 0.98 * unread_mw <= event.baseline_mw - event.fallen_mw <= 1.02 * true_mw
        live.wait(1)
    assert event.baseline_mw - event.fallen_mw == pytest.approx(true_mw, rel=0.02)


def test_a_baseline_and_its_fall_outlive_every_controller():
    live = LiveSite()
    first = live.event("first", 5, hold_s=100, drop_mw=0.05)
    live.wait(10)
    restart_controllers(live)
    live.wait(8)
    live.end_jobs(6)
    live.wait(6)
    event = live.event("e", 10, drop_mw=0.01)
    assert event.baseline_mw == pytest.approx(first.baseline_mw, rel=0.001)
    assert event.fallen_mw == pytest.approx(6 * JOB_MW, rel=0.02)


def test_a_steady_hold_logs_its_loads_once_and_forgets_them_afterwards():
    swinging = replace(WORK, swing=0.1, swing_period_s=8)
    live = LiveSite(workloads=(swinging,))
    live.wait(2 * swinging.swing_period_s)  # A figure finds its job's mean only in free swings.
    live.event("first", 5, hold_s=40, drop_mw=0.005)
    live.wait(5)
    loads = live.leader.ledger.state.loads
    early_w = dict(loads.rows.jobs_w["0"])
    assert list(early_w.values()) == pytest.approx([JOB_MW * 1e6] * 20, rel=0.03)
    live.wait(35)
    assert loads.rows.jobs_w["0"] == early_w
    live.wait(30)
    assert loads == LoggedLoads()


@pytest.mark.full
def test_a_drill_agrees_with_the_baseline_just_after_an_event():
    violations = Run(SimPlan(random_scenario(58))).play().violations
    assert [each for each in violations if each.rule == "baseline"] == []
