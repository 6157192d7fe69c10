"""Status and reports leave nothing out when there is much to list."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.client.paging import collect
from wattlease.ledger import job_book
from wattlease.ledger.amending import amended
from wattlease.ledger.event_views import LISTED_EVENTS, RECENT_EVENTS, TERMS_A_PAGE
from wattlease.ledger.records import EventRecord
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def calendar(live):
    return live.leader.clock.calendar(live.cluster.leader().clock.read())


def held_event(live, name="held"):
    """Holds jobs back for a while, and waits until its trace is closed."""
    assert live.ask(api.SubmitEvent(api.EventRequest(name, 5, 10, 0.03))).result == "accepted"
    while name in live.leader.ledger.open_events:
        live.wait(1)


def test_every_live_event_is_counted():
    live, count = LiveSite(4), LISTED_EVENTS + 5
    for number in range(count):
        start = calendar(live) + timedelta(days=1, hours=number)
        live.ask(api.SubmitEvent(api.EventRequest(str(number), 10, 60, limit_mw=1, start=start)))
    assert live.ask(api.GetStatus()).live_events == {"booked": count, "shedding": 0, "holding": 0}


def test_an_event_that_has_just_ended_is_listed_though_many_were_asked_since():
    live = LiveSite()
    live.send(api.SubmitEvent(api.EventRequest("held", 5, 10, 0.03)))
    live.wait(1)
    for number in range(RECENT_EVENTS):
        live.ask(api.SubmitEvent(api.EventRequest(str(number), 5, 10, drop_mw=99)))
    held_event(live)
    assert "held" in [event.id for event in live.ask(api.GetStatus()).events]


def test_a_report_keeps_the_costs_of_jobs_that_the_ledger_has_forgotten(monkeypatch):
    monkeypatch.setattr(job_book, "KEPT_FINISHED_JOBS", 1)
    live = LiveSite()
    held_event(live)
    costs = live.ask(api.GetTrace("held")).costs
    for cost in costs:
        live.ask(api.CancelJob(cost.id))
    live.wait(10)
    assert len(costs) > 5 and len(live.leader.ledger.state.jobs) <= 21 - len(costs)
    after = live.ask(api.GetTrace("held")).costs
    assert sorted(after, key=lambda cost: cost.id) == sorted(costs, key=lambda cost: cost.id)


@pytest.mark.parametrize("after_s", [17, 33])
def test_a_failover_drops_no_costs(after_s):
    def lost_s(fails_over):
        live = LiveSite()
        assert live.ask(api.SubmitEvent(api.EventRequest("e", 2, 40, 0.06))).result == "accepted"
        live.wait(after_s)
        if fails_over:
            live.cluster.leader().kill()
        live.wait(90)
        return sum(cost.lost_s for cost in live.ask(api.GetTrace("e")).costs)

    assert lost_s(fails_over=True) == pytest.approx(lost_s(fails_over=False), rel=0.1)


def test_a_halls_event_that_holds_nothing_back_is_neither_blamed_nor_charged():
    no_saves_due = JobGroup("work", 40, checkpoint_every_s=1e6)
    live = LiveSite(40, layout={"halls": 2}, jobs=(no_saves_due,))
    hall = live.cluster.site.halls[0]
    for request in (
        api.EventRequest("slight", 5, 30, drop_mw=0.001, hall=hall),
        api.EventRequest("deep", 5, 30, drop_mw=0.12),
    ):
        assert live.ask(api.SubmitEvent(request)).result == "accepted"
    live.wait(20)
    held = live.ask(api.ListJobs(affected=True)).items
    assert {job.why for job in held if job.hall == hall} == {"to keep event deep"}
    live.wait(90)
    slight, deep = (live.ask(api.GetTrace(name)).costs for name in ("slight", "deep"))
    assert sum(cost.lost_s for cost in slight) < 0.15 * sum(cost.lost_s for cost in deep)


@pytest.mark.parametrize(("edge", "state"), [("due", "holding"), ("end", "ended")])
def test_status_is_never_behind_an_earlier_read_of_an_event(edge, state):
    live = LiveSite(4)
    event = live.ask(api.SubmitEvent(api.EventRequest("e", 5, 5, limit_mw=1)))
    live.wait((getattr(event, edge) - calendar(live)).total_seconds() - 0.05)
    assert live.status().events[0].state != state
    while live.ask(api.GetEvent("e")).state != state:
        pass
    assert live.status().events[0].state == state


def test_lists_and_status_stay_small_however_often_events_were_amended():
    live = LiveSite(4)
    start, ledger = calendar(live) - timedelta(days=5), live.leader.ledger
    event = EventRecord(api.EventRequest("x", 10, 1810, 0.01), start, 78e3, "grid", 68e3)
    for number in range(1, 901):
        change = api.AmendEvent("x", number, drop_mw=0.005 + number % 7 / 1e3, within_s=1)
        event = amended(event, change, "grid", start + timedelta(seconds=10 + 2 * number))
    event.closed = event.judged = True
    names = [f"old{number}" for number in range(200)]
    ledger.state.events |= {x: replace(event, request=replace(event.request, id=x)) for x in names}
    pages = []

    def fetch(**place):
        pages.append(live.ask(api.ListEvents(**place)))
        return pages[-1]

    listed = collect(fetch, lambda view: view.id).items
    assert [view.id for view in listed] == names[::-1]
    assert len(pages) < 10 and max(len(page.items) for page in pages) <= TERMS_A_PAGE / 900
    whole = live.ask(api.GetEvent("old199"))
    assert (whole.abridged, len(whole.terms)) == (False, 901)
    ends = {key: [(all := getattr(whole, key))[0], *all[-5:]] for key in ("terms", "targets")}
    assert listed[0] == replace(whole, abridged=True, **ends)
    assert {(x.abridged, len(x.terms)) for x in live.status().events} == {(True, 6)}


@pytest.mark.parametrize(("by", "eased_by"), [("grid", []), ("alice", ["alice"])])
def test_a_list_says_who_cut_an_event_back_though_it_leaves_those_terms_out(by, eased_by):
    live = LiveSite(4)
    start = calendar(live) - timedelta(days=5)
    event = EventRecord(api.EventRequest("x", 10, 1800, 0.01), start, 78e3, "grid", 68e3)
    for number in range(1, 30):
        drop_mw, actor = (0.002, by) if number == 3 else (0.01 + number / 1e4, "grid")
        at = start + timedelta(seconds=10 + 20 * number)
        event = amended(event, api.AmendEvent("x", number, drop_mw=drop_mw), actor, at)
    event.closed = True
    live.leader.ledger.state.events["x"] = event
    [listed] = live.ask(api.ListEvents()).items
    assert (listed.abridged, listed.eased_by) == (True, eased_by)
