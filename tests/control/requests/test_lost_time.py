"""A deadline runs from a request's first try, though the request names no time of its own."""

import pytest
from msgspec import convert

from tests.control.simulated import Simulated
from wattlease.model import api, views
from wattlease.model.calls import Call
from wattlease.model.standing import StandingLimitRequest
from wattlease.model.standing_views import LimitReceipt

pytestmark = pytest.mark.slow

LOST_S = 2


@pytest.fixture
def site():
    return Simulated(warm_up_s=25)


def ask_late(site, request, view):
    """Its answer, and the time of its first try."""
    leader, outcomes, sent = site.leader, [], site.world.calendar(-LOST_S)
    caller = api.Caller("grid", "grid", call=Call("c", sent.timestamp() + 60, sent.timestamp()))
    leader.call(
        leader.life, leader.core.take, request, caller, outcomes.append, leader.clock.read()
    )
    return convert(site.wait(outcomes), view), sent


@pytest.mark.parametrize(("deadline_s", "result"), [(10, "accepted"), (1.5, "refused")])
def test_an_event(site, deadline_s, result):
    request = api.SubmitEvent(api.EventRequest("e", deadline_s, 30, drop_mw=0.002))
    event, sent = ask_late(site, request, views.EventView)
    assert (event.result, event.start) == (result, sent)
    assert site.ask(request)["result"] == result


@pytest.mark.parametrize(("within_s", "accepted"), [(10, True), (1.5, False)])
def test_a_deeper_target(site, within_s, accepted):
    site.ask(api.SubmitEvent(api.EventRequest("e", 5, 60, drop_mw=0.001)))
    site.world.run_for(8)
    deeper = api.AmendEvent("e", 1, drop_mw=0.003, within_s=within_s)
    answer, sent = ask_late(site, deeper, views.Amendment)
    assert answer.accepted == accepted
    assert not accepted or (answer.event.targets[-1].since - sent).total_seconds() == within_s


def test_a_limit(site):
    site.ask(api.BookStandingLimit(StandingLimitRequest("feed", 0.05, 10)))
    receipt, sent = ask_late(site, api.SetLimit("feed", 1, 0.05), LimitReceipt)
    assert (receipt.latest.due - sent).total_seconds() == pytest.approx(10)
