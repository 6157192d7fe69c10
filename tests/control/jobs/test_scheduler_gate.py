"""Nothing that needs another scheduler's starts to be held is accepted before they are."""

import msgspec
import pytest

from tests.control.live import DAY_S, LiveSite
from wattlease.model import api
from wattlease.model.reserves import ReserveRequest
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.scenario.schema import JobGroup


@pytest.fixture
def live():
    jobs = (JobGroup("work", 24, pause="default", unsliced_share=0.0),)
    live = LiveSite(24, sections={"kubernetes": {}}, jobs=jobs)
    assert report(live, gate_open=True) == []
    return live


def report(live, gate_open):
    return live.ask(api.ReportOccupancy((), gate_open=gate_open)).holds


def send(live, request):
    answers = []
    Clients(live.cluster).ask(request, lambda body: answers.append(msgspec.json.decode(body)))
    live.wait(1)
    return answers


def request_for(live, kind):
    calendar = live.world.calendar
    if kind == "reserve":
        return api.BookReserve(ReserveRequest("r", 0.02, calendar(30), calendar(600), 10, 30))
    start = calendar(300) if kind == "booking" else None
    return api.SubmitEvent(api.EventRequest("e", 10, 30, drop_mw=0.02, start=start))


@pytest.mark.parametrize("kind", ["event", "booking", "reserve"])
def test_an_acceptance_waits_for_the_gate(live, kind):
    answers = send(live, request_for(live, kind))
    assert report(live, gate_open=True) and not answers
    report(live, gate_open=False)
    live.wait(0.3)
    assert [each["result"] for each in answers] == ["accepted"]


@pytest.mark.parametrize("kind", ["event", "booking", "reserve"])
def test_it_is_refused_if_the_adapter_dies_before_it_has_closed_the_gate(live, kind):
    answers = send(live, request_for(live, kind))
    live.wait(6)
    assert [each["result"] for each in answers] == ["refused"]
    assert "adapter" in answers[0]["reason"]


def test_a_far_booking_that_any_pods_would_fit_under_needs_no_gate(live):
    assert live.event("far", 10, notice_s=DAY_S, limit_mw=0.16).result == "accepted"
    assert report(live, gate_open=True) == []


def test_small_pods_are_granted_until_they_add_up_to_what_a_booking_can_bear(live):
    report(live, gate_open=False)
    offer_mw = live.event("all", 10, notice_s=300, drop_mw=99).feasible_mw
    assert live.event("most", 10, notice_s=300, drop_mw=0.8 * offer_mw).result == "accepted"
    pod = api.ReserveStart("work", 1, shares=True, server_share=0.125)
    granted = [live.ask(pod).granted for _ in range(60)]
    assert granted[:5] == [True] * 5 and not granted[-1]
