"""The log is brought into line with the grid's word, whatever was refused, lost or cut off."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.adapters.openadr.book import LOAD_MW
from tests.adapters.openadr.grid import seconds
from tests.adapters.openadr.ven import Ven, version
from tests.api.fakes import NO_LEADER, NOON
from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.exchange import NoReplyError
from wattlease.model.api import MAX_PAGE, EventRequest, SubmitEvent
from wattlease.model.views import Page

IN, OUT = {"e": True}, {"e": False}


def holding(*dispatches):
    ven = Ven()
    assert all(ven.hears(*dispatches).values())
    ven.book.changes.clear()
    ven.at_s = 100
    return ven


def targets(ven, id="e/0/1of1"):
    owed = ven.book.view(f"openadr/{id}").targets
    return [((target.since - NOON).total_seconds(), target.target_mw) for target in owed]


@pytest.mark.parametrize("restart", [False, True])
def test_a_refused_modification_never_eases_what_is_in_force(restart):
    ven = holding(version(0, 10, 6))
    before = ven.owes
    if restart:
        ven.restart()
    assert ven.hears(version(1, 2, 30, each_s=660)) == OUT
    assert (ven.owes, targets(ven, "e/0/1of2")) == (before, [(10, 28)])


def test_a_shorter_ramp_brings_a_deeper_target_forward_or_gets_opt_out():
    able, unable = holding(version(0, 2)), holding(version(0, 2))
    for ven, notice_s, said, due_s in ((able, 1, IN, 110), (unable, 60, OUT, 400)):
        ven.book.least_notice = seconds(notice_s)
        assert ven.hears(version(1, 9, ramp="PT5M")) == IN
        assert ven.hears(version(2, 9, ramp="PT10S")) == said
        assert targets(ven) == [(10, 36), (due_s, 29)]


def test_a_deeper_target_that_a_slow_call_made_late_is_asked_for_again():
    ven = holding(version(0, 2))
    amend = ven.book.amend_event

    async def slow(amendment):
        ven.at_s, ven.book.amend_event = ven.at_s + 4, amend
        return await amend(amendment)

    ven.book.amend_event = slow
    assert ven.hears(version(1, 9)) == IN
    assert targets(ven) == [(10, 36), (110, 29)]


@pytest.mark.parametrize(("notice_s", "due_s"), [(1, 202), (30, 260)])
@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("stated", [False, True])
def test_a_replaced_event_resumes_at_once_and_before_the_other_is_cancelled(
    stated, restart, notice_s, due_s
):
    day = version(0, 6, each_s=3600, begin_s=50, ramp="PT10M", priority=2)
    urgent = {"id": "u", "begin_s": 60, "each_s": 1800, "priority": 1}
    ven = holding(day, version(0, 8, **urgent))
    ven.book.least_notice = seconds(notice_s)
    if restart:
        ven.restart()
    cancelled = [version(1, 8, status="cancelled", **urgent)] if stated else []
    assert ven.hears(day, *cancelled, at_s=200)["e"]
    assert list(ven.owes.values()) == [(due_s, 3650, 32)]
    assert ven.book.changes[-1] == ("cancelled", "u/0/1of1")


@pytest.mark.parametrize("stated", [True, False])
def test_nor_is_the_other_cancelled_in_a_round_in_which_the_resumption_got_no_answer(stated):
    day = version(0, 6, each_s=3600, begin_s=50, ramp="PT10M", priority=2)
    urgent = {"id": "u", "begin_s": 60, "each_s": 1800, "priority": 1}
    ven = holding(day, version(0, 8, **urgent))
    admit, amend = ven.book._admit, ven.book._amend
    ven.book._admit = lambda _: NO_LEADER
    ven.book._amend = lambda it: NO_LEADER if it.id.startswith("openadr/e/") else amend(it)
    ven.hears(day, *[version(1, 8, status="cancelled", **urgent)] * stated, at_s=200)
    assert "u/0/1of1" in ven.owes
    ven.book._admit, ven.book._amend = admit, amend
    assert ven.works()["e"]
    assert list(ven.owes.values()) == [(202, 3650, 32)]


def test_a_resumption_that_is_on_its_way_is_brought_forward():
    day = version(0, 6, each_s=3600, begin_s=50, ramp="PT10M", priority=2)
    ven = holding(day, version(0, 8, id="u", begin_s=60, priority=1))
    ven.hears(day, at_s=200)
    assert list(ven.owes.values()) == [(202, 3650, 32)]


def test_an_event_whose_modification_got_opt_out_replaces_nothing():
    junior = version(0, 9, begin_s=200, priority=2)
    senior = {"id": "s", "begin_s": 200, "each_s": 300, "priority": 1}
    ven = holding(junior, version(0, 1, **senior))
    assert ven.hears(junior, version(1, 30, **senior)) == {"e": True, "s": False}
    assert sorted(ven.owes.values()) == [(200, 500, 37), (200, 800, 29)]


@pytest.mark.parametrize(
    ("change", "owed"),
    [
        ([version(1, 9)], [(10, 600, 29)]),
        ([version(1, 2)], [(10, 600, 36)]),
        ([version(1, 6, status="cancelled")], []),
        ([], []),
    ],
    ids=["deeper", "easier", "cancelled", "dropped"],
)
def test_a_change_that_a_restore_loses_is_made_again(change, owed):
    ven = holding(version(0, 6))
    backup = ven.book.backup()
    ven.hears(*change)
    ven.works()
    ven.book.records = backup
    assert (ven.works(at_s=200), list(ven.owes.values())) == ({}, owed)


def test_a_change_that_a_restore_loses_gets_opt_out_if_it_no_longer_fits():
    ven = holding(version(0, 6))
    backup = ven.book.backup()
    assert ven.hears(version(1, 9)) == IN
    ven.book.records, ven.book.feasible_mw = backup, 7
    assert (ven.works(), list(ven.owes.values())) == (OUT, [(10, 600, 32)])


def test_a_submission_that_commits_after_its_cancellation_is_cancelled():
    ven = Ven()
    ven.book.down = True
    ven.hears(version(0, 6))
    ven.book.down = False
    assert ven.hears(version(1, 6, status="cancelled")) == IN
    ven.hears()
    ven.book(SubmitEvent(EventRequest("openadr/e/0/1of1", 10, 590, drop_mw=6, start=NOON)))
    ven.hears()
    assert ven.owes == {}


def test_an_amendment_made_before_a_restart_is_taken_back_if_the_next_is_refused():
    ven = holding(version(0, 6, 6))
    before, ven.book.changes_left = ven.owes, 1
    assert ven.hears(version(1, 8, 30)) == {}
    assert ven.owes != before
    ven.restart()
    assert (ven.hears(version(1, 8, 30)), ven.owes) == (OUT, before)


def test_no_booking_moves_while_another_move_can_be_refused():
    ven = holding(version(0, 6, 9, begin_s=1000))
    before, ven.book.feasible_mw = ven.owes, 5
    assert ven.hears(version(1, 6, 2, begin_s=1100)) == OUT
    assert ven.owes == before


def test_moves_that_were_cut_off_are_taken_back_if_the_next_modification_is_refused():
    ven = holding(version(0, 6, 9, begin_s=1000))
    before, ven.book.changes_left = ven.owes, 1
    assert ven.hears(version(1, 6, 9, begin_s=1100)) == {}
    ven.restart()
    assert ven.hears(version(2, 30, 30, begin_s=1100)) == OUT
    assert ven.owes == before


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("changes", range(1, 7))
def test_moves_are_finished_wherever_they_were_cut_off(changes, restart):
    ven = holding(version(0, 6, 9, begin_s=1000))
    ven.book.changes_left, moved = changes, version(1, 6, 9, begin_s=1100)
    both_are_booked = changes > 2
    assert ven.hears(moved) == (IN if both_are_booked else {})
    if restart:
        ven.restart()
    assert ven.hears(moved) == IN
    assert sorted(ven.owes.values()) == [(1100, 1700, 32), (1700, 2300, 29)]


def test_a_move_that_was_never_answered_is_taken_back_if_the_next_modification_is_refused():
    ven = holding(version(0, 9, begin_s=1000))
    before, ven.book.feasible_mw, ven.book.changes_left = ven.owes, 5, 1
    assert ven.hears(version(1, 2, begin_s=1100)) == {}
    assert ven.hears(version(2, 6, begin_s=1100)) == OUT
    assert ven.owes == before
    assert "could not be put back" not in ven.said["e"].reason


def hears_but_is_not_heard(ven, dispatch):
    async def answer(*_):
        raise NoReplyError("HTTP status 500")

    ven.tracker.receive("r", [dispatch], ven.book.calendar())
    asyncio.run(ven.tracker.work(answer, ven.book.calendar))


def held_mw(ven, at_s):
    targets = (target for id in ven.book.live for target in ven.book.view(id).targets)
    inside = (it.target_mw for it in targets if it.since <= NOON + seconds(at_s) < it.until)
    return LOAD_MW - min(inside, default=LOAD_MW)


CHANGES = {
    "eased": (2, {}),
    "shortened": (9, {"each_s": 300}),
    "deeper_and_shorter": (12, {"each_s": 300}),
    "eased_and_longer": (2, {"each_s": 900}),
    "moved": (9, {"begin_s": 3000}),
}


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("begin_s", [0, 1000], ids=["in_force", "booked"])
@pytest.mark.parametrize("change", CHANGES)
def test_terms_that_had_opt_in_are_held_until_the_server_has_taken_the_next(
    change, begin_s, restart
):
    """Nobody knows whether an answer that failed has arrived, so both sets of terms must hold."""
    ven, (mw, terms) = holding(version(0, 9, begin_s=begin_s)), CHANGES[change]
    terms = {"begin_s": begin_s, "each_s": 600} | terms
    hears_but_is_not_heard(ven, version(1, mw, **terms))
    ven.book.feasible_mw = 1
    if restart:
        ven.restart()
    assert ven.hears(version(2, 30, begin_s=begin_s, each_s=4000)) == OUT
    assert all(held_mw(ven, begin_s + at_s) >= 9 for at_s in range(100, 600, 10))
    assert all(held_mw(ven, terms["begin_s"] + s) >= mw for s in range(120, terms["each_s"], 10))


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("begin_s", [0, 1000], ids=["in_force", "booked"])
@pytest.mark.parametrize("change", CHANGES)
def test_they_are_given_up_in_the_round_in_which_it_does(change, begin_s, restart):
    ven, (mw, terms) = holding(version(0, 9, begin_s=begin_s)), CHANGES[change]
    terms = {"begin_s": begin_s, "each_s": 600} | terms
    hears_but_is_not_heard(ven, dispatch := version(1, mw, **terms))
    if restart:
        ven.restart()
    assert ven.hears(dispatch) == IN
    [(id, (_, end_s, target_mw))] = ven.owes.items()
    assert (end_s, target_mw) == (terms["begin_s"] + terms["each_s"], LOAD_MW - mw)
    assert id == "e/0/1of1" or (change, begin_s) == ("moved", 0)


def test_a_modification_that_wants_no_answer_is_made_at_once():
    ven = holding(version(0, 9))
    assert ven.hears(replace(version(1, 2), wants_answer=False)) == {}
    assert ven.owes == {"e/0/1of1": (10, 600, 36)}


def test_a_deeper_target_that_fits_only_for_the_shorter_time_gets_opt_in():
    ven = holding(version(0, 6))
    fits = ven.book._is_feasible
    ven.book._is_feasible = lambda it, due: it.end <= NOON + seconds(300) and fits(it, due)
    assert ven.hears(version(1, 12, each_s=300)) == IN
    assert [held_mw(ven, at_s) for at_s in (105, 110, 299, 300)] == [6, 12, 12, 0]


def test_a_move_whose_opt_in_was_taken_is_not_moved_back_if_the_next_is_refused():
    ven = holding(version(0, 9, begin_s=1000))
    ven.book.changes_left = 2
    assert ven.hears(version(1, 9, begin_s=3000)) == IN
    assert ven.hears(version(2, 30, begin_s=3000)) == OUT
    assert set(ven.owes.values()) == {(3000, 3600, 29)}


def test_a_part_is_read_though_older_events_are_forgotten_between_two_pages():
    listed = [SimpleNamespace(id=f"openadr/e{n}/0/1of1") for n in range(2 * MAX_PAGE)]
    kept = listed[1:]

    async def events(prefix, offset, limit):
        page = Page(listed[offset : offset + limit], len(listed))
        listed[:] = kept
        return page

    found = asyncio.run(parts.read(SimpleNamespace(events=events), parts.PREFIX))
    assert found[1:] == kept


def test_an_undo_that_is_refused_is_told_and_tried_again():
    ven = holding(version(0, 9, begin_s=1000))
    before, ven.book.changes_left = ven.owes, 1
    assert ven.hears(version(1, 9, begin_s=900, each_s=700)) == {}
    ven.book.feasible_mw = 5
    assert ven.hears(version(2, 6, begin_s=1100)) == OUT
    assert "could not be put back" in ven.said["e"].reason
    assert ven.owes == {"e/0/1of1": (900, 1600, 29)}
    ven.book.feasible_mw = 20
    assert (ven.works(at_s=130), ven.owes) == (OUT, before)
    assert "could not be put back" not in ven.said["e"].reason


def test_an_unusable_modification_still_ends_the_old_promise_with_it():
    ven = holding(version(0, 6))
    assert ven.hears(version(1, -1, each_s=200)) == OUT
    assert ven.owes == {"e/0/1of1": (10, 200, 32)}


@pytest.mark.parametrize("restart", [False, True])
def test_an_operators_cancel_outlasts_the_interval_that_was_cancelled(restart):
    ven = holding(version(0, 6, 7))
    ven.book.cancel("openadr/e/0/1of2", by="operator")
    assert ven.works() == OUT
    if restart:
        ven.restart()
    assert (ven.hears(version(1, 6, 8), at_s=700), ven.owes) == (OUT, {})


def test_an_interval_that_we_cancelled_under_a_new_token_can_come_back():
    ven = holding(version(0, 6, 7))
    ven.book.caller = "grid2"
    for change in (version(1, 6), version(2, 6, 7)):
        ven.restart()
        assert ven.hears(change) == IN
    assert len(ven.owes) == 2


def test_an_answer_that_the_server_never_takes_holds_up_no_other():
    ven, told = Ven(), []

    async def answer(_, dispatch, decision):
        if dispatch.id == "first":
            raise NoReplyError("HTTP status 500")
        told.append(dispatch.id)

    ven.tracker.receive("r", [version(0, 1, id="first"), version(0, 1, begin_s=50)], NOON)
    for _ in range(2):
        asyncio.run(ven.tracker.work(answer, ven.book.calendar))
    assert told == ["e"]


def test_an_event_that_the_cluster_never_decides_holds_up_no_other():
    ven = Ven()
    admit = ven.book._admit
    ven.book._admit = lambda request: NO_LEADER if "first" in request.id else admit(request)
    assert ven.hears(version(0, 1, id="first"), version(0, 1, begin_s=50)) == IN


def test_a_part_is_read_whole_though_a_list_leaves_out_some_of_its_terms():
    ven = holding(version(0, 6))
    for number in range(1, 60):
        assert ven.hears(version(number, 6 + number / 100)) == IN
    [listed], [whole] = (
        asyncio.run(read(ven.book, parts.PREFIX)) for read in (parts.read, parts.read_whole)
    )
    assert (len(listed.terms), len(whole.terms)) == (51, 60)


def test_no_interval_starts_before_its_event_was_issued():
    ven = holding(version(0, 1, 2, 1, each_s=300, ramp="PT10M"))
    assert [part.start for part in ven.book.parts.values()] == [NOON] * 3
