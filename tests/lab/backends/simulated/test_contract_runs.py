"""Random runs with schedules, programmes and mandatory orders pass, and catch planted bugs."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import site
from wattlease.control.events.schedule_trial import ScheduleTrial
from wattlease.control.metering import baselines
from wattlease.control.power import commitments
from wattlease.ledger.programmes import OtherProgrammes
from wattlease_lab.backends.simulated.contract_draw import draw_contracts, draw_racks
from wattlease_lab.backends.simulated.plan import (
    Contracts,
    RevisionTerms,
    SaleTerms,
    ScheduleTerms,
    SimPlan,
)
from wattlease_lab.backends.simulated.run import Run

pytestmark = pytest.mark.slow

TWO_BUYERS = Contracts(tuple(SaleTerms(12, 5, 10, 0.01, programme=name) for name in "ab"))
ORDER = Contracts((SaleTerms(12, 0.05, 20, limit_mw=0.001, mandatory=True),))
ON_A_RACK = Contracts((SaleTerms(12, 5, 10, 0.003, rack=("0", "0-gpu-1")),))
REVISIONS = RevisionTerms(12, ((40, 50, 0.05),)), RevisionTerms(13, ((50, 55, 0.05),))
REPLACED = Contracts(schedules=(ScheduleTerms(REVISIONS),))


def keeps_the_old(trial, entry=ScheduleTrial.entry):
    return replace(entry(trial), dropped=[])


BUGS = {
    "its baseline is": (ON_A_RACK, baselines, "unrecorded_baseline_w", lambda *_: 14_000.0),
    "sold twice": (TWO_BUYERS, OtherProgrammes, "most_w", lambda *_: 0.0),
    "beyond its firm part": (ORDER, commitments, "with_pursuits", list),
    "not the whole of revision 1": (REPLACED, ScheduleTrial, "entry", keeps_the_old),
}


@pytest.mark.parametrize("symptom", BUGS)
def test_a_planted_bug_is_caught(symptom, monkeypatch):
    contracts, *bug = BUGS[symptom]
    plan = SimPlan(replace(site(10), duration_s=56), "budget", contracts=contracts)
    assert Run(plan).play().violations == []
    monkeypatch.setattr(*bug)
    assert any(symptom in finding.message for finding in Run(plan).play().violations)


@pytest.mark.full
@pytest.mark.parametrize("seed", [8, 12, 23, 29])
def test_a_random_run_keeps_every_promise(seed):
    assert Run(draw_contracts(seed)).play().violations == []


@pytest.mark.full
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_random_run_keeps_its_events_on_racks(seed):
    assert Run(draw_racks(seed)).play().violations == []
