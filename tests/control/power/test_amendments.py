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


def test_a_late_copy_of_a_refused_amendment_is_refused_after_another_was_accepted(live):
    asked = AmendEvent("e", 1, drop_mw=99, attempt="first")
    refusal = live.ask(asked)
    assert live.ask(AmendEvent("e", 1, hold_s=300, attempt="second")).accepted
    late = live.ask(asked)
    assert not isinstance(late, api.Problem)
    assert (late.accepted, late.reason, late.event.revision) == (False, refusal.reason, 1)
    assert live.ask(AmendEvent("e", 2, hold_s=200, attempt="first")).accepted


def test_a_repeat_is_harmless_and_a_late_copy_undoes_nothing(live):
    longer, shorter = AmendEvent("e", 1, hold_s=300), AmendEvent("e", 2, hold_s=20)
    assert [live.ask(x).event.revision for x in (longer, longer, shorter)] == [1, 1, 2]
    assert live.ask(longer).code == "conflict"
    assert live.ask(api.SubmitEvent(live.first.request)).request.hold_s == 20


def test_a_hold_that_has_passed_ends_the_event_only_if_that_is_meant(live):
    refused = live.ask(AmendEvent("e", 1, hold_s=1))
    assert (refused.code, "cancel" in refused.message) == ("conflict", True)
    ended = AmendEvent("e", 1, hold_s=1, may_end=True)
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
    live.take_floor("park", 10, notice_s=600)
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


def test_the_loser_of_a_race_is_not_told_that_its_own_deadline_was_accepted(live):
    slow = AmendEvent("e", 1, hold_s=300, drop_mw=0.06, within_s=60)
    assert live.ask(slow).accepted
    assert live.ask(replace(slow, within_s=5)).code == "conflict"
    assert live.ask(slow).accepted


def test_two_amendments_cannot_reach_terms_that_one_may_not(live):
    deeper = AmendEvent("e", 1, hold_s=300, drop_mw=0.06, within_s=60)
    assert live.ask(replace(deeper, hold_s=20)).code == "invalid"
    assert live.ask(deeper).accepted
    assert live.ask(AmendEvent("e", 2, hold_s=20)).code == "invalid"
    shortened = live.ask(AmendEvent("e", 2, hold_s=20, drop_mw=0.02)).event
    assert [terms.since is not None for terms in shortened.terms] == [True, False, True]


def test_every_set_of_terms_is_kept_with_its_period_through_a_failover(live):
    live.ask(AmendEvent("e", 1, hold_s=300, drop_mw=0.06, within_s=4))
    live.wait(10)
    live.ask(AmendEvent("e", 2, hold_s=40))
    live.cluster.leader().kill()
    live.wait(4)
    event = live.ask(api.GetEvent("e"))
    asked = [(x.revision, x.request.drop_mw, x.request.hold_s) for x in event.terms]
    assert asked == [(0, 0.02, 30), (1, 0.06, 300), (2, 0.06, 40)]
    moments = [(x.changed_at, x.since, x.until) for x in event.terms]
    offsets_s = [(at - event.due).total_seconds() for each in moments for at in each]
    assert offsets_s == pytest.approx([-5, 0, 9, 5, 9, 15, 15, 15, 40], abs=0.3)
    assert {terms.changed_by for terms in event.terms} == {event.submitted_by}


@pytest.mark.parametrize("notice_s", [100, 5000])
def test_terms_that_were_replaced_before_the_window_opened_rule_no_part_of_it(live, notice_s):
    live.event("later", 5, notice_s=3000, drop_mw=0.02)
    event = live.ask(AmendEvent("later", 1, start=live.world.calendar(notice_s))).event
    assert [(x.since, x.until) for x in event.terms] == [(None, None), (event.due, event.end)]


def test_the_grids_baseline_fixes_the_target_of_an_event_that_is_put_off():
    live = LiveSite()
    booked = live.event("e", 5, notice_s=10, drop_mw=0.04, baseline_mw=0.14)
    assert live.ask(AmendEvent("e", 1, start=live.world.calendar(20))).accepted
    live.wait(30)
    event = live.ask(api.GetEvent("e"))
    assert (event.fallen_mw, event.targets[0].target_mw) == (0, booked.target_mw)


def test_a_baseline_that_the_site_could_never_draw_is_a_mistake(live):
    assert live.event("typo", 5, drop_mw=0.02, baseline_mw=122).code == "invalid"
    assert live.event("idle day", 5, drop_mw=0.02, baseline_mw=0.148).result == "accepted"


def test_longer_and_deeper_at_once_is_refused_where_longer_alone_is():
    live = LiveSite()
    pause = live.take_offer("pause", 10, hold_s=30)
    live.take_floor("park", 10, notice_s=600)
    live.wait(15)
    deeper = {"drop_mw": pause.request.drop_mw + 1e-6, "within_s": 800}
    for extra in ({}, deeper):
        answer = live.ask(AmendEvent("pause", 1, hold_s=900, **extra))
        assert (answer.accepted, answer.feasible_mw, "'park'" in answer.reason) == (False, 0, True)


def test_an_event_that_is_at_risk_can_be_eased_and_shortened_but_not_made_longer():
    live = LiveSite()
    event = live.take_offer("e", 10, hold_s=100)
    for server in live.cluster.servers[:8]:
        live.cluster.network.cut[server.name] += 1
    live.cluster.network.cut.update(server.name for server in live.cluster.stores)
    live.wait(15)
    easier = AmendEvent("e", 1, drop_mw=event.request.drop_mw - 1e-4)
    assert live.ask(easier).accepted
    assert live.ask(AmendEvent("e", 2, hold_s=50)).accepted
    assert "at risk" in live.ask(AmendEvent("e", 3, hold_s=200)).reason
