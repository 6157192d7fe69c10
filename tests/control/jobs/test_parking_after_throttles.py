"""Parking that is promised while the last event's throttles are still being lifted."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.stored import stored_plans
from wattlease.control.power.governor import Governor
from wattlease.control.servers.state import ServerTable
from wattlease_lab.backends.simulated.run import Run

pytestmark = pytest.mark.full


def three_halls_park(number, more_s):
    """30 servers, most of them throttled, whose ramp has room to release one job at a time."""
    plan = stored_plans()[61230138]
    events = tuple(
        event if event.hall is None else replace(event, deadline_s=event.deadline_s + more_s)
        for event in plan.scenario.events
    )
    scenario = replace(plan.scenario, seed=plan.scenario.seed + number, events=events)
    return replace(plan, floods=(), orders=(), scenario=replace(scenario, duration_s=121 + more_s))


@pytest.mark.parametrize(("number", "more_s"), [(6, 16), (12, 0), (7, 24)])
def test_each_halls_offer_is_kept(number, more_s):
    assert Run(three_halls_park(number, more_s)).play().violations == []


def test_no_cap_is_raised_while_a_throttled_job_waits_to_run_and_be_parked(monkeypatch):
    cycle, order_raise, waited, raised = Governor.apply, ServerTable.order_raise, [], []

    def watched_cycle(governor, given, planned, snapshot, *rest):
        raised.clear()
        cycle(governor, given, planned, snapshot, *rest)
        waiting = given.parking.next_up & snapshot.throttled & (governor._ramp.waiting_w > 0)
        if (waiting & (snapshot.top_cap_w < snapshot.inventory.knee_w)).any():
            waited.append(any((~snapshot.throttled[servers]).any() for servers in raised))

    def watched_raise(server_table, servers, *rest, **named):
        raised.append(servers)
        order_raise(server_table, servers, *rest, **named)

    monkeypatch.setattr(Governor, "apply", watched_cycle)
    monkeypatch.setattr(ServerTable, "order_raise", watched_raise)
    Run(three_halls_park(6, 16)).play()
    assert len(waited) > 20 and not any(waited)
