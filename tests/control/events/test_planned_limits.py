"""Limits that have no number of their own: those of a plan, and those that are set by hand."""

import pytest

from tests.control.events.test_standing_limits import assert_held, book, loaded_site, send, shown
from wattlease.model import api
from wattlease.model.standing import PlannedLimit

pytestmark = pytest.mark.slow


@pytest.fixture
def live():
    book(site := loaded_site())
    return site


def plan(live, number, *steps):
    at = live.world.calendar
    limits = (PlannedLimit(at(in_s), share and share * live.load_mw, at()) for in_s, share in steps)
    return live.ask(api.PlanLimits("feed", number, tuple(limits)))


def test_planned_limits_start_on_time_through_a_failover_and_only_their_sender_ends_them(live):
    began_s = live.world.t_s
    plan(live, 2, (10, 0.85), (25, 0.75), (32, None))
    assert plan(live, 1).plan_number == 2
    live.wait(5.8)
    live.cluster.leader().kill()
    for start_s, share in [(10, 0.85), (25, 0.75), (35, 0.75)]:
        live.wait(began_s + start_s - live.world.t_s)
        assert_held(live, share)
    view = shown(live)
    assert (view.verdict, view.taken, view.late, view.latest.by_plan) == ("kept", 2, 0, True)
    assert send(live, 0, None).result == "accepted"


def test_a_limit_overrules_a_planned_one_only_if_it_was_sent_after_that_was_called_for(live):
    early = live.world.calendar()
    plan(live, 1, (6, 0.8))
    live.wait(3)
    send(live, 1, None, sent_at=early), live.wait(1)
    assert shown(live).latest.by_plan
    send(live, 2, None), live.wait(5)
    assert shown(live).latest.limit_mw is None


def test_limits_by_hand_leave_a_counting_sender_its_next_number(live):
    ranks = [(-1, 1), (0, None), (0, 1), (0, 2), (1, None)]
    for n, (number, turn) in enumerate(ranks):
        terms = {"turn": turn} if turn else {}
        assert send(live, number, 0.95 - n / 50, **terms).result == "accepted"
        assert shown(live).turn == (turn or 0)
    assert send(live, 0, 0.8, turn=3).result == "superseded"


def test_a_planned_limit_that_was_overruled_does_not_come_back_with_the_next(live):
    plan(live, 1, (6, 0.75), (30, 0.9))
    live.wait(10)
    send(live, 1, None), live.wait(25)
    assert shown(live).latest.limit_mw == pytest.approx(0.9 * live.load_mw)
