"""A statement's row has the drop that was owed over all of its window."""

from datetime import timedelta

import pytest

from tests.settlement.october import at, event, state_with
from wattlease.ledger.records import Step
from wattlease.ledger.statements import statement
from wattlease.model.api import GetStatement

DUE = "2026-10-21T17:00Z"
QUARTER = at(DUE) + timedelta(minutes=15)


def stated(record):
    return statement(GetStatement("2026-10"), "north", state_with(record), at("2026-12-01T00:00Z"))


def stated_mw(record):
    return stated(record).events[0].owed_mw


def test_a_limit_that_was_lowered_owes_each_drop_for_its_own_time():
    record = event("e", DUE, 60, limit_mw=25)
    assert stated_mw(record) == pytest.approx(8)
    record.steps = [Step(QUARTER, 29e6)]
    assert stated_mw(record) == pytest.approx(0.25 * 4 + 0.75 * 8)


def test_so_does_a_firing_that_deepened():
    record = event("r.1", DUE, 60, reserve="r", drop_mw=8)
    record.sold_mw = [(at(DUE), 2), (QUARTER, 8)]
    assert stated_mw(record) == pytest.approx(0.25 * 2 + 0.75 * 8)


def test_an_event_that_was_cancelled_before_it_opened_keeps_its_drop():
    record = event("e", DUE, 60, drop_mw=8)
    record.cancelled_at = record.start
    assert stated_mw(record) == pytest.approx(8)
