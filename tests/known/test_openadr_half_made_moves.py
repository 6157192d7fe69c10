"""The log does not show whether the grid has had its answer to a modification."""

import pytest

from tests.adapters.openadr.ven import Ven, version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the way back needs admission too")
def test_a_move_that_was_never_answered_is_taken_back_if_the_next_modification_is_refused():
    ven = Ven()
    answers = [ven.hears(version(0, 9, begin_s=1000))]
    before, ven.book.feasible_mw, ven.book.changes_left = ven.owes, 5, 1
    answers += [ven.hears(version(1, 2, begin_s=1100)), ven.hears(version(2, 6, begin_s=1100))]
    if answers != [{"e": True}, {}, {"e": False}]:
        raise RuntimeError(f"the answers were {answers}")
    assert ven.owes == before
