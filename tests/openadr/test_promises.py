import asyncio
from dataclasses import replace

import pytest

from tests.api.fakes import NOON
from tests.openadr.book import Book
from tests.openadr.grid import seconds
from wattlease.adapters.openadr.desk import Desk
from wattlease.adapters.openadr.dispatch import Dispatch, Step, Terms
from wattlease.adapters.openadr.promises import settle
from wattlease.api import ApiError
from wattlease.model.api import EventRequest
from wattlease.runtime.logs import Log


def version(modification, *drops_mw, issued_s=0, begin_s=0, id="e"):
    begin = NOON + seconds(begin_s)
    steps = tuple(
        Step(n + 1, begin + seconds(600 * n), begin + seconds(600 * (n + 1)), drop_mw, None)
        for n, drop_mw in enumerate(drops_mw)
    )
    terms = Terms(NOON + seconds(issued_s), seconds(10), None, steps)
    return Dispatch(id, modification, "active", True, terms)


def opts_in(book, dispatch, at_s=0):
    book.calendar = lambda: NOON + seconds(at_s)
    return asyncio.run(settle(book, dispatch, book.calendar())).opt_in


@pytest.fixture
def book():
    """With a promise of 6 MW standing."""
    book = Book()
    assert opts_in(book, version(0, 6))
    book.changes.clear()
    return book


def test_an_event_is_all_its_intervals_or_none():
    book = Book()
    assert not opts_in(book, version(0, 6, 30, 6))
    assert book.changes == [
        ("holding", "e/0/1of3"),
        ("refused", "e/0/2of3"),
        ("cancelled", "e/0/1of3"),
    ]


def test_time_spent_on_the_way_counts():
    assert not opts_in(Book(), version(0, 6), at_s=11)


def test_a_restart_answers_from_the_log_even_after_the_deadline(book):
    assert opts_in(book, version(0, 6), at_s=595)
    assert book.changes == []


def test_a_change_takes_over_only_once_it_has_ramped(book):
    change = version(1, 8, issued_s=100)
    assert opts_in(book, change, at_s=100)
    assert book.live == ["openadr/e/0/1of1", "openadr/e/1/1of1"]
    assert opts_in(book, change, at_s=110)
    assert book.live == ["openadr/e/1/1of1"]


def test_a_postponed_event_frees_the_site_at_once(book):
    assert opts_in(book, version(1, 6, issued_s=100, begin_s=3600), at_s=100)
    assert book.changes == [("holding", "e/1/1of1"), ("cancelled", "e/0/1of1")]


@pytest.mark.parametrize("change", [version(1, 8, 30), replace(version(1), terms="no unit")])
def test_a_change_that_cannot_be_met_leaves_the_old_promise_standing(book, change):
    for _ in range(2):
        assert not opts_in(book, change)
        assert book.live == ["openadr/e/0/1of1"]


def test_a_half_made_change_never_counts_as_the_standing_promise(book):
    book.changes_left = 1
    with pytest.raises(ApiError):
        opts_in(book, version(1, 8, 8))
    assert not opts_in(book, version(2, 30))
    assert book.live == ["openadr/e/0/1of1"]


def test_an_old_version_that_arrives_late_changes_nothing(book):
    opts_in(book, version(2, 8))
    live = book.live
    assert not opts_in(book, version(1, 3))
    assert book.live == live


def test_a_cancellation_ends_every_version_of_that_event_only(book):
    opts_in(book, version(0, 1, id="e2"))
    opts_in(book, version(1, 8, 8))
    assert opts_in(book, replace(version(2), status="cancelled", terms="unreadable"))
    assert book.live == ["openadr/e2/0/1of1"]


@pytest.mark.parametrize("cut_after", range(1, 5))
@pytest.mark.parametrize(
    ("last_mw", "left"), [(5, ["e/1/1of3", "e/1/2of3", "e/1/3of3"]), (30, ["e/0/1of1"])]
)
def test_being_cut_off_after_any_change_does_not_alter_the_outcome(book, cut_after, last_mw, left):
    change = version(1, 8, 7, last_mw, begin_s=100)
    book.changes_left = cut_after
    with pytest.raises(ApiError):
        opts_in(book, change)
    assert opts_in(book, change) == (last_mw == 5)
    assert book.live == [f"openadr/{id}" for id in left]


def work(desk):
    said = []

    async def answer(_, dispatch, opt_in):
        said.append((dispatch.id, opt_in))

    asyncio.run(desk.work(answer, lambda: NOON))
    return said


def test_nothing_is_said_while_the_cluster_has_not_decided(book):
    desk = Desk(book, Log("test"), implied_cancel=False)
    desk.receive("r", [version(0, 6), version(0, 1, id="new")], NOON)
    book.down = True
    assert work(desk) == []
    book.down = False
    assert work(desk) == [("e", True), ("new", True)]
    assert work(desk) == []


def test_the_grid_is_told_when_an_operator_cancels(book):
    desk = Desk(book, Log("test"), implied_cancel=False)
    desk.receive("r", [version(0, 6)], NOON)
    assert work(desk) == [("e", True)]
    asyncio.run(book.cancel_event("openadr/e/0/1of1"))
    assert work(desk) == [("e", False)]


@pytest.mark.parametrize(
    ("implied", "left"), [(False, ["openadr/e/0/1of1", "own"]), (True, ["own"])]
)
def test_an_event_left_off_the_list_ends_only_if_the_site_says_so(book, implied, left):
    asyncio.run(book.submit_event(EventRequest("own", 10, 60, drop_mw=1)))
    desk = Desk(book, Log("test"), implied_cancel=implied)
    desk.receive("r", [], NOON)
    work(desk)
    assert book.live == left
