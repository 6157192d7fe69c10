"""The root's rules, one at a time."""

from datetime import timedelta

import pytest

from tests.root.fakes import FLOOR_W, LOAD_W, LOSS_W, RootRig
from wattlease.ledger import entries
from wattlease.model import api, budgets, views
from wattlease.model.release import THIS
from wattlease.model.timing import NEVER

SITE_FLOOR_W = 3 * (FLOOR_W + LOSS_W)


@pytest.fixture
def rig():
    return RootRig()


def test_like_cells_get_like_shares(rig):
    assert rig.event(240e3).result == "accepted"
    rig.run(0.1)
    assert rig.levels_w() == pytest.approx([80e3] * 3) and sum(rig.levels_w()) <= 240e3
    assert {cell.share.stage for cell in rig.cells} == {"confirmed"}


def test_the_cell_whose_watts_cost_least_gives_first(rig):
    rig.cells[0].prices = [(-15.0, LOAD_W), (-11.0, FLOOR_W)]
    rig.run(0.1)
    rig.event(3 * LOAD_W - 50e3)
    assert rig.levels_w() == pytest.approx([LOAD_W - 50e3, LOAD_W, LOAD_W], rel=0.01)


def test_a_target_under_the_floor_is_refused_unshed_and_its_offer_is_accepted(rig):
    refused = rig.event(SITE_FLOOR_W - 1000)
    assert refused.result == "refused" and not any(cell.shares for cell in rig.cells)
    offered_w = 3 * LOAD_W - refused.feasible_mw * 1e6
    assert SITE_FLOOR_W < offered_w < SITE_FLOOR_W + 500
    assert rig.event(offered_w, name="taken").result == "accepted"


def test_the_others_make_up_for_a_cell_that_cannot_confirm_its_share(rig):
    rig.cells[0].stuck_w = 100e3
    assert rig.event(240e3).result == "accepted"
    rig.run(0.1)
    assert rig.levels_w() == pytest.approx([100e3, 70e3, 70e3])


def test_a_cell_with_no_planner_counts_at_its_peak(rig):
    for name in ("planner-0a", "planner-0b"):
        rig.planners[name].silent = True
    asked_at = rig.now
    assert rig.event(250e3).result == "accepted" and rig.now < asked_at + 0.3
    assert sum(cell.share.aim_w for cell in rig.cells[1:]) <= 250e3 - 148e3
    assert rig.event(200e3, name="deeper").result == "refused"


def test_a_request_that_is_not_confirmed_is_refused_and_taken_back(rig):
    rig.cells[0].stuck_w = rig.cells[1].stuck_w = LOAD_W
    assert rig.event(200e3).result == "refused"
    rig.run(0.1)
    assert not any(cell.shares for cell in rig.cells)


def test_no_cell_is_loosened_until_the_others_hold_and_the_log_has_that(rig):
    rig.event(240e3)
    rig.disk_is_stuck, rig.cells[0].stuck_w = True, 100e3
    rig.run(0.7)
    assert rig.levels_w() == pytest.approx([80e3, 70e3, 70e3])
    rig.disk_is_stuck = False
    rig.run(0.1)
    assert rig.levels_w() == pytest.approx([100e3, 70e3, 70e3])


def test_watts_go_back_once_a_stuck_cell_can_give_again(rig):
    rig.cells[0].stuck_w = 110e3
    rig.event(240e3)
    rig.cells[0].stuck_w = 0.0

    def adds_up():
        assert sum(rig.levels_w()) <= 240e3

    rig.run(8, each_step=adds_up)
    assert rig.levels_w() == pytest.approx([80e3] * 3)


def test_a_new_root_changes_no_share_and_appoints_nobody(rig):
    rig.cells[0].stuck_w = 100e3
    rig.event(240e3)
    rig.run(1)
    before = [(cell.name, cell.budget.epoch, cell.share) for cell in rig.cells]
    term = rig.root.node.term
    rig.root.node.stand_again(rig.now)
    rig.run(2)
    assert {cell.budget.term for cell in rig.cells} == {term + 1}
    assert [(cell.name, cell.budget.epoch, cell.share) for cell in rig.cells] == before


def test_a_root_whose_term_is_over_sends_nothing_in_the_next_ones_name(rig):
    cell, term = rig.cells[0], rig.root.node.term
    rig.root.node.stand_again(rig.now)
    rig.root.receive(cell.name, cell.report(rig.now), rig.now)
    assert cell.budget.term == term


def test_a_standby_gets_the_shares_and_the_old_planner_no_lease(rig):
    rig.event(240e3)
    old = rig.cells[0]
    old.silent = True
    rig.run(0.6)
    new, old.silent = rig.cells[0], False
    rig.run(0.1)
    assert new is not old and new.share.level_w == pytest.approx(80e3)
    assert (old.budget.appointed, old.budget.quorum_age_s) == (False, NEVER)


def test_a_cells_entry_is_logged_once_and_only_in_its_epoch(rig):
    def noted(subject):
        return THIS.encode(
            entries.Record(THIS.newest, rig.calendar(), "x", entries.Noted("n", subject))
        )

    old, record = rig.cells[0], rig.root.state.cells["cell-0"]
    old.log = budgets.LogPart(0, [noted("first")])
    rig.run(0.2)
    old.silent = True
    rig.run(0.6)
    old.log = budgets.LogPart(1, [noted("stale")])
    rig.root.receive(old.name, old.report(rig.now), rig.now)
    rig.run(0.2)
    assert [line.subject for line in record.state.audit] == ["first"] and record.logged == 1


def test_a_booking_needs_every_gate_and_pins_the_threshold_until_it_is_over(rig):
    start = rig.calendar() + timedelta(seconds=60)
    rig.cells[1].refusal = "its jobs must run"
    refused = rig.event(240e3, start=start, name="no")
    assert refused.result == "refused" and "cell-1, its jobs must run" in refused.reason
    rig.cells[1].refusal = ""
    assert rig.event(240e3, start=start).result == "accepted"
    rig.run(0.1)
    assert [cell.budget.threshold_w for cell in rig.cells] == pytest.approx([LOSS_W] * 3, abs=30)
    rig.ask(api.CancelEvent("e"), views.EventView)
    rig.run(0.1)
    assert all(cell.budget.threshold_w is None and not cell.shares for cell in rig.cells)


def test_a_halls_event_goes_to_its_cell_alone(rig):
    assert rig.event(70e3, hall="1").result == "accepted"
    assert [len(cell.shares) for cell in rig.cells] == [0, 1, 0]


def test_a_deeper_amendment_keeps_the_old_target_until_the_new_one_is_due(rig):
    rig.event(240e3)
    rig.run(2)
    assert rig.ask(api.AmendEvent("e", 1, limit_mw=0.18, within_s=5), views.Amendment).accepted
    rig.run(0.1)
    old, new = rig.cells[0].shares.values()
    assert (old.level_w, new.level_w) == pytest.approx((80e3, 60e3))
    assert old.window.end_s == new.window.due_s
    assert rig.ask(api.AmendEvent("e", 2, limit_mw=0.3), views.Amendment).accepted
    rig.run(1.2)
    assert rig.levels_w() == pytest.approx([100e3] * 3)


def test_the_ramp_is_lent_only_once_the_lenders_rises_have_landed(rig):
    rig.cells[0].needs = budgets.RampNeeds(NEVER, 0.0, 1e6, 2.0)
    rig.run(1)
    assert [cell.budget.ramp for cell in rig.cells] == [1.0, 0.5, 0.5]
    rig.run(3.5)
    assert [cell.budget.ramp for cell in rig.cells] == [2.0, 0.5, 0.5]
    rig.root.node.stand_again(rig.now)
    rig.run(3)
    assert [cell.budget.ramp for cell in rig.cells] == [0.5] * 3


@pytest.mark.parametrize(
    "asked",
    [
        api.SubmitEvent(api.EventRequest("e", 1, 60, drop_mw=0.1, mandatory=True)),
        api.SubmitEvent(api.EventRequest("e", 1, 60, drop_mw=0.1, hall="0", rack="r")),
        api.GetReserveOffer(),
        api.GetSite(),
    ],
)
def test_what_cells_cannot_do_yet_is_refused_as_such(rig, asked):
    problem = rig.ask(asked, None)
    assert problem.code == "invalid" and "a site of several cells cannot take" in problem.message
