"""The checks take neither `fallen_mw` nor `stacked_mw` on the product's word."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import site
from wattlease.control.metering.baselines import Baselines
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.sold_drops import OwedDrop, check_stacking
from wattlease_lab.scenario.schema import JobGroup, ScenarioEvent


@pytest.mark.full
@pytest.mark.virtual
@pytest.mark.parametrize("planted", [False, True])
def test_a_drill_finds_a_drop_that_counts_on_ended_jobs(monkeypatch, planted):
    if planted:
        monkeypatch.setattr(Baselines, "fallen_w", lambda *_: 0.0)
    events = (
        ScenarioEvent("first", 12, 5, 45, drop_mw=0.003),
        ScenarioEvent("second", 42, 5, 10, drop_mw=0.005),
    )
    jobs = JobGroup("work", 9), JobGroup("work", 3, work_s=25)
    scenario = replace(site(12, jobs=jobs, events=events), duration_s=70)
    found = [each.message for each in Run(SimPlan(scenario)).play().violations]
    assert [each.startswith("second: it counts from") for each in found] == [True] * planted


@pytest.mark.parametrize(("stacked_mw", "findings"), [(2.0, 0), (1.9, 1)])
def test_a_drop_must_be_stacked_on_all_that_another_programme_is_owed(stacked_mw, findings):
    first = OwedDrop("a", "a", None, 0, 10, 40, 2.0, 0.0)
    beside = OwedDrop("b", "b", None, 5, 20, 50, 1.0, stacked_mw)
    after = OwedDrop("c", "c", None, 6, 50, 60, 1.0, 0.0)
    assert len(list(check_stacking([first, beside, after]))) == findings
