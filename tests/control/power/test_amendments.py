"""Extending, shortening, moving and deepening an event under its own id."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.api import AmendEvent


@pytest.fixture
def live():
    """Five seconds into the window of a 20 kW drop."""
    live = LiveSite()
    live.first = live.event("e", 5, hold_s=30, drop_mw=0.02)
    live.wait(10)
    return live


def test_a_deeper_target_applies_after_its_own_deadline_and_the_old_one_until_then(live):
    answer = live.ask(AmendEvent("e", 1, drop_mw=0.06, within_s=2))
    old, new = answer.event.targets
    assert answer.accepted
    assert (old.target_mw, old.until) == (live.first.target_mw, new.since)
    assert new.target_mw == pytest.approx(live.first.target_mw - 0.04)
    assert (new.since - live.first.due).total_seconds() == pytest.approx(7, abs=0.2)
    live.wait(3)
    assert live.status().power_mw < new.target_mw


def test_a_refused_amendment_leaves_the_event_as_it_was_and_says_what_is_feasible(live):
    answer = live.ask(AmendEvent("e", 1, drop_mw=0.12))
    assert not answer.accepted
    assert (answer.event.revision, answer.event.targets) == (0, live.first.targets)
    assert live.ask(AmendEvent("e", 1, drop_mw=answer.feasible_mw)).accepted


def test_a_late_copy_of_a_refused_amendment_is_refused_by_the_next_leader_too(live):
    asked = AmendEvent("e", 1, drop_mw=0.06, within_s=2, attempt="first")
    assert not live.ask(replace(asked, within_s=0.01)).accepted
    live.cluster.leader().kill()
    live.wait(4)
    late = live.ask(asked)
    assert (late.accepted, late.event.revision) == (False, 0)
    assert live.ask(replace(asked, attempt="second")).accepted


def test_a_repeat_is_harmless_and_a_late_copy_undoes_nothing(live):
    longer, shorter = AmendEvent("e", 1, hold_s=300), AmendEvent("e", 2, hold_s=20)
    assert [live.ask(x).event.revision for x in (longer, longer, shorter)] == [1, 1, 2]
    assert live.ask(longer).code == "conflict"
    assert live.ask(api.SubmitEvent(live.first.request)).request.hold_s == 20


def test_a_hold_that_has_passed_ends_the_event_now(live):
    ended = AmendEvent("e", 1, hold_s=1)
    answer = live.ask(ended)
    assert (answer.event.end - answer.event.due).total_seconds() == pytest.approx(5, abs=0.2)
    assert live.ask(ended).accepted
    live.wait(10)
    assert live.status().work_share > 0.99
    assert live.ask(AmendEvent("e", 2, hold_s=300)).code == "conflict"


def test_an_open_window_cannot_be_moved_and_a_booking_can(live):
    assert live.ask(AmendEvent("e", 1, deadline_s=60)).code == "conflict"
    live.event("later", 5, notice_s=3000, drop_mw=0.02)
    start = live.world.calendar(60)
    assert live.ask(AmendEvent("later", 1, start=start)).event.start == start


def test_a_window_may_not_grow_over_the_time_in_which_another_event_parks_jobs():
    live = LiveSite()
    live.take_offer("pause", 10, hold_s=30)
    live.take_offer("park", 10, notice_s=600)
    answer = live.ask(AmendEvent("pause", 1, hold_s=900))
    assert (answer.accepted, "'park'" in answer.reason) == (False, True)
    assert live.ask(AmendEvent("pause", 1, hold_s=60)).accepted


@pytest.mark.parametrize("drop_mw", [0.03, 0.04, 0.05])
def test_a_second_amendment_has_its_own_deadline_while_the_first_is_still_to_come(live, drop_mw):
    assert live.ask(AmendEvent("e", 1, hold_s=400, drop_mw=0.04, within_s=300)).accepted
    answer = live.ask(AmendEvent("e", 2, drop_mw=drop_mw, within_s=5))
    live.wait(5.1)
    assert answer.accepted
    assert live.power_mw() < answer.event.target_mw


def test_another_amendment_with_the_same_revision_is_a_conflict(live):
    assert live.ask(AmendEvent("e", 1, hold_s=3600)).accepted
    assert live.ask(AmendEvent("e", 1, hold_s=600)).code == "conflict"
