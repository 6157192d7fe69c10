"""A drop that is asked for while an earlier event still holds the site, or it is coming back."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.known.marks import known, require
from tests.lab.backends.simulated.sites import WORK
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.generator import random_scenario
from wattlease_lab.scenario.schema import JobGroup


@known("a job that has only just been placed makes up for a fall by its declared draw")
def test_a_drop_counts_from_the_true_load_though_lighter_jobs_have_just_replaced_others():
    light = replace(WORK, name="light", true_busy_w=3000)
    live = LiveSite(8, workloads=(WORK, light), jobs=(JobGroup("work", 8),))
    require(live.event("first", 5, hold_s=100, drop_mw=0.001).result == "accepted", "refused")
    for number in range(2):
        live.ask(api.SubmitJob(f"new{number}", JobSpec("light")))
    live.end_jobs(2)
    for _ in range(200):
        if "queued" in live.status().jobs:
            live.wait(0.1)
    require(live.status().jobs["running"] == 8, "they have not started")
    event = live.event("e", 10, drop_mw=0.005)
    true_mw = (6 * WORK.busy_w + 2 * 3000) / 1e6
    assert event.baseline_mw - event.fallen_mw == pytest.approx(true_mw, rel=0.02)


@pytest.mark.full
@known("the drill's check takes the recovery to be over while empty servers are still booting")
def test_a_drill_agrees_with_the_baseline_just_after_an_event():
    violations = Run(SimPlan(random_scenario(58))).play().violations
    assert [each for each in violations if each.rule == "baseline"] == []
