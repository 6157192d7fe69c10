"""What a leader makes of servers that it has only just heard."""

from msgspec.structs import replace

from tests.control.metering.test_reports import ask
from tests.lab.backends.simulated.sites import WORK, site
from wattlease.model import api, views
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup


def test_one_that_runs_above_its_cap_is_taken_to_fall_no_faster_than_caps_do():
    made = site(40, jobs=(JobGroup("work", 40, pausable=False),))
    run = Run(SimPlan(replace(made, physics=replace(made.physics, true_cap_stuck_share=1.0))))
    run.world.run_for(6)
    baseline_w = ask(run, api.GetStatus(), views.Status).baseline_mw * 1e6
    assert baseline_w > 0.92 * 40 * WORK.busy_w
