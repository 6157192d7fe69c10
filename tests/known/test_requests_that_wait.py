"""What can still keep an urgent request waiting. Work is counted, and not timed."""

from datetime import timedelta

import pytest

from tests.api.test_new_connections import FLOOD, greeted_before_the_grid
from tests.fleet.live import LiveFleet
from tests.known.marks import known
from tests.ledger.test_thirteen_months import event
from wattlease.fleet.handler import FleetHandler
from wattlease.ledger import statements
from wattlease.model import api


@known("before its handshake, a client is known only by its address")
@pytest.mark.parametrize(
    "flooding",
    [["127.0.0.1"] * FLOOD, [f"127.0.0.{2 + n}" for n in range(FLOOD)]],
    ids=["its own address", "many addresses"],
)
def test_a_new_client_is_greeted_before_most_of_any_flood(flooding):
    assert greeted_before_the_grid(flooding) < FLOOD / 2


@known("only a site's leader makes a statement in pieces")
def test_a_fleet_states_few_events_in_the_step_that_takes_the_request(monkeypatch):
    fleet, stated, counts = LiveFleet((1,)), [], []
    first = (fleet.world.calendar() - timedelta(days=45)).replace(day=2)
    handle, state_one = FleetHandler._handle, statements._stated

    def handle_and_count(handler, request, *more):
        if not isinstance(request, api.GetStatement):
            return handle(handler, request, *more)
        for n in range(500):
            start, length = first + timedelta(minutes=5 * n), timedelta(minutes=5)
            handler._state.events[f"{n}"] = event(f"{n}", start, length, closed=True)
        handle(handler, request, *more)
        return counts.append(len(stated))

    monkeypatch.setattr(FleetHandler, "_handle", handle_and_count)
    monkeypatch.setattr(statements, "_stated", lambda x: stated.append(x) or state_one(x))
    fleet.ask(api.GetStatement(f"{first:%Y-%m}"))
    assert max(counts) <= 100
