"""Sites of three cells, with real planners, relays, agents and stores, under each loss in turn."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import accepted, cut, offer, site
from wattlease.cell.core import CellCore
from wattlease.cell.leader import CellLeader
from wattlease_lab.backends.simulated.cells.cluster import CellCluster
from wattlease_lab.backends.simulated.cells.draw import draw_cells
from wattlease_lab.backends.simulated.cells.run import CellRun
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import CellFault, SimPlan
from wattlease_lab.scenario.cells import with_stores_for
from wattlease_lab.scenario.schema import ScenarioEvent, ScenarioFault

LAYOUT = {"halls": 3, "ramp_mw_per_s": 0.3}


def plan_of(events, faults=(), cell_faults=(), standard="budget"):
    scenario = with_stores_for(site(42, layout=LAYOUT, events=events, faults=faults), 3)
    return finish(SimPlan(scenario, standard, cells=3, cell_faults=cell_faults))


def play(plan):
    outcome = (run := CellRun(plan)).play()
    assert not outcome.violations, outcome.violations
    assert run.cluster.cell_oracle.floors_checked > 10
    return outcome


def drop(deadline_s, drop_mw=0.1, **terms):
    return ScenarioEvent("e", 5, deadline_s, 10, drop_mw=drop_mw, expect="accept", **terms)


@pytest.mark.parametrize(("notice_s", "least"), [(0, 0.57), (16, 0.7)])
def test_the_whole_offer_is_kept_with_all_of_the_fault_budget_in_one_cell(notice_s, least):
    """One leader offers 0.636 and 0.719 here. Each cell of 14 covers its own failed throttles."""
    events = (offer("e", 5, 1, 10, notice_s=notice_s),)
    root = ScenarioFault("kill", "leader", on_accept="e", for_s=5)
    outcome = play(plan_of(events, (cut(4.9 + notice_s / 2, 30, pick="hall"), root)))
    assert accepted(outcome.figures)["e-offer"] > least and outcome.verdicts == ["kept"]


@pytest.mark.parametrize("kind", ["kill", "pause", "cut", "deaf"])
def test_a_planner_that_is_lost_as_the_request_comes_breaks_nothing(kind):
    outcome = play(plan_of((drop(2, 0.15),), cell_faults=(CellFault(kind, 1, 4.98, 6),)))
    assert outcome.verdicts == ["kept"]


def test_a_planner_that_has_lost_its_relays_makes_way_before_any_lease_ends():
    plan = plan_of((drop(1),), cell_faults=(CellFault("deaf", 1, 7, 12, from_relays=True),))
    outcome = (run := CellRun(plan)).play()
    assert not outcome.violations and run.cluster.in_office("cell-1").core.leader.term == 2
    assert not run.cluster.in_office("cell-1").core.leader.server_table.readings["lapses"].any()


def test_the_others_give_the_share_of_a_cell_that_is_lost_beforehand():
    play(plan_of((drop(1, 0.05),), cell_faults=(CellFault("kill", 0, 4.9, 25, whole=True),)))


def test_confirmed_levels_outlive_their_cell():
    play(plan_of((drop(1, 0.15),), cell_faults=(CellFault("kill", 0, 5.5, 15, whole=True),)))


def test_a_booking_is_kept_with_no_root_and_no_cell():
    lost = tuple(CellFault("kill", cell, 9, 30, whole=True) for cell in range(3))
    roots = ScenarioFault("kill", "controller", at_s=9, share=1.0, for_s=30)
    outcome = play(plan_of((drop(5, 0.13, notice_s=20),), (roots,), lost, "wild"))
    assert not [miss for miss in outcome.misses if miss.rule in ("deadline", "delivery")]


class SelfRenewing(CellLeader):
    def tick(self, now):
        self.seat.quorum_sent_at = now
        super().tick(now)


def test_a_planner_that_renews_leases_with_no_budget_is_caught():
    class Core(CellCore):
        leader_type = SelfRenewing

    class Cluster(CellCluster):
        cell_type = Core

    class Planted(CellRun):
        cluster_type = Cluster

    roots = ScenarioFault("kill", "controller", at_s=1, share=1.0, for_s=10)
    plan = plan_of((replace(drop(10), at_s=15),), (roots,), standard="wild")
    assert "lease" in {finding.rule for finding in Planted(plan).play().violations}


@pytest.mark.parametrize("seed", [*range(1, 13), 21, 37])
def test_random_runs(seed):
    play(draw_cells(seed))
