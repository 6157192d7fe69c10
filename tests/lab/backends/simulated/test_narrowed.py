"""Bugs that an excuse once hid, or that no check looked for. Each is planted, and caught."""

from dataclasses import replace as with_fields

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import WORK, offer, site
from tests.lab.backends.simulated.test_envelope import BUGS as ENVELOPE_BUGS
from tests.lab.backends.simulated.test_mixed_runs import CLASHES, RESERVE
from wattlease.control.metering.baselines import Baselines
from wattlease.control.power.commitments import Commitments
from wattlease_lab.backends.simulated import sold_drops, usefulness
from wattlease_lab.backends.simulated.contract_oracle import ContractOracle
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.footprint_oracle import AskedHold
from wattlease_lab.backends.simulated.plan import Contracts, SaleTerms, SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.servers import WatchedServer
from wattlease_lab.checks.firings import firings
from wattlease_lab.record import EventAnswer, StatusRead
from wattlease_lab.scenario.schema import PhysicsSettings, ScenarioEvent, ScenarioFault

pytestmark = pytest.mark.full

DROP = ScenarioEvent("e", 12, deadline_s=10, hold_s=30, drop_mw=0.02)
NO_QUORUM = ScenarioFault("kill", "controller", at_s=30, count=2, for_s=2)


def rules(plan, *parts):
    return {each.rule for each in Run(finish(plan), *parts).play().violations}


def played(plan):
    run = Run(finish(plan))
    assert run.play().violations == []
    return run


@pytest.mark.parametrize("new_terms", [False, True])
def test_a_leader_that_lets_a_reached_target_go_is_caught_past_the_budget(new_terms, monkeypatch):
    def lax(self, now, governed=Commitments.governed):
        return [
            with_fields(each, target_w=each.target_w * (1.3 if now > each.due + 12 else 1))
            for each in governed(self, now)
        ]

    plan = SimPlan(site(10, events=(DROP,), faults=(NO_QUORUM,)), "wild", new_terms=new_terms)
    assert rules(plan) == set()
    monkeypatch.setattr(Commitments, "governed", lax)
    assert "deadline" in rules(plan)


def test_a_wrong_baseline_is_caught_after_a_fault_past_the_budget(monkeypatch):
    true_w, early = Baselines.power_w, replace(NO_QUORUM, at_s=1)
    monkeypatch.setattr(Baselines, "power_w", lambda *args: true_w(*args) * 1.05)
    scenario = site(10, events=(replace(DROP, at_s=20, hold_s=3),), faults=(early,))
    assert "target" in rules(SimPlan(scenario, "wild"))


@pytest.mark.parametrize(
    "tables",
    [
        pytest.param({"physics": PhysicsSettings(true_pause_settle_s=0.3)}, id="worse hardware"),
        pytest.param({"workloads": (replace(WORK, true_queue_s=0.2),)}, id="queues"),
        pytest.param({"workloads": (replace(WORK, true_busy_w=6500),)}, id="a wrong profile"),
    ],
)
def test_a_bug_in_the_envelope_is_caught_on_any_site(tables):
    parts, plan = ENVELOPE_BUGS["a dead server counted at zero"]
    plan = replace(plan, scenario=replace(plan.scenario, **tables))
    assert ("envelope" in rules(plan, parts), rules(plan)) == (True, set())


def test_a_stuck_server_that_runs_on_with_no_lease_is_caught(monkeypatch):
    lost = ScenarioFault("cut", "agent", at_s=1, share=1.0, for_s=20)
    run = Run(
        finish(
            SimPlan(site(10, physics=PhysicsSettings(cap_stuck_share=0.2), faults=(lost,)), "wild")
        )
    )
    pause, slow = WatchedServer.pause, WatchedServer.set_share
    monkeypatch.setattr(WatchedServer, "pause", lambda self: run.world.zero or pause(self))
    monkeypatch.setattr(WatchedServer, "set_share", lambda self, q: run.world.zero or slow(self, q))
    assert any("cannot cap" in each.message for each in run.play().violations)


def test_shedding_that_begins_before_its_footprint_is_caught():
    run = played(SimPlan(site(10, events=(replace(DROP, notice_s=20, hold_s=3),)), "budget"))
    asked_for_later = [AskedHold(DROP.at_s, due_s=55, end_s=60)]
    [finding] = run.cluster.footprint_oracle.check(asked_for_later, run.world.zero)
    assert finding.rule == "footprint"


def test_a_firing_that_also_serves_a_drop_or_owes_too_much_is_caught():
    run = played(CLASHES["a firing and a drop that falls due during it"])
    record, fired = run.record, firings(run.record)
    run.cluster.leader().core.ledger.state.events["r.1"].baseline_w *= 1.1
    assert any("MW sold" in x.message for x in run.cluster.reserve_oracle.check(record, True))

    power_w = record.meter.between(fired[0].due_s, fired[0].end_s).power_w()
    power_w[:] = (fired[0].baseline_mw - RESERVE.mw) * 1e6
    drops = list(sold_drops.drops_of(run.commitments))
    assert [each.rule for each in sold_drops.check(record.meter, drops, fired, 12)] == [
        "sold twice"
    ]


def test_a_sale_that_status_does_not_show_is_caught():
    contracts = Contracts((SaleTerms(12, 5, 5, 0.01, programme="a"),))
    run = played(SimPlan(site(10), "budget", contracts=contracts))
    run.record.lines(StatusRead)[-1].event_ids = []
    oracle = ContractOracle(run.buyers, run.record.meter, 0.01)
    assert [each.rule for each in oracle.check_status_reads(run.record)] == ["reads"]


def test_a_site_with_no_fault_must_offer_something_and_know_its_verdict():
    plan = SimPlan(site(20, events=(offer("e", 12, 10, 12),)), "budget")
    run = played(plan)
    [commitment] = run.commitments
    run.record.lines(EventAnswer)[0].feasible_mw = 0
    run.record.meter.between(commitment.due_s, commitment.end_s).power_w()[:] *= 0.9
    commitment.last_view = replace(commitment.last_view, verdict="unknown")
    findings = usefulness.check(plan, run.record, run.commitments)
    assert [each.rule for each in findings] == ["refusal", "reads"]
