"""The API changes one event at a time, so a grid's modification can be left half made."""

import pytest

from tests.adapters.openadr.ven import Ven, version


def booked():
    ven = Ven()
    if ven.hears(version(0, 6, 9, begin_s=1000)) != {"e": True}:
        raise RuntimeError("the booking was refused")
    return ven, ven.owes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the way back needs admission too")
def test_a_booking_that_was_moved_before_a_refusal_is_always_moved_back():
    ven, before = booked()
    ven.book.feasible_mw = 5
    if ven.hears(version(1, 6, 2, begin_s=1100)) != {"e": False}:
        raise RuntimeError("the modification was accepted")
    assert ven.owes == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log does not show it half made")
def test_a_modification_that_was_cut_off_is_taken_back_if_the_next_is_refused():
    ven, before = booked()
    ven.book.changes_left = 1
    cut_off = ven.hears(version(1, 6, 9, begin_s=1100))
    ven.restart()
    if (cut_off, ven.hears(version(2, 30, 30, begin_s=1100))) != ({}, {"e": False}):
        raise RuntimeError("the first was answered, or the second accepted")
    assert ven.owes == before
