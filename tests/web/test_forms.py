"""Submitting and amending from the page, against controllers that keep events by their ids."""

import json
import time
from datetime import UTC, datetime, timedelta
from urllib.parse import urlencode

import pytest
from msgspec.structs import replace

from tests.api.fakes import NO_LEADER, NOON, canned, event_view
from tests.web.browsing import (
    amend,
    asked,
    event,
    script,
    status_with,
    submitted,
    text_of,
    tone,
    visit,
    wait_for,
)
from wattlease.model import api, views

pytestmark = pytest.mark.full

PEAK = event("peak")
OUTCOME = "#submit-outcome"


class Book:
    """While `losing`, it makes the event and answers nothing."""

    def __init__(self, cluster):
        self.events = {}
        self.losing = False
        cluster.answer(self.answer)

    def answer(self, request):
        if isinstance(request, api.SubmitEvent):
            made = self.events.setdefault(request.event.id, event_view(request.event))
            if made.request != request.event:
                return api.Problem("conflict", "exists with a different body")
            return NO_LEADER if self.losing else made
        if isinstance(request, api.GetStatus):
            return status_with(*(() if self.losing else self.events.values()))
        return canned(request)


def open_form(page, cluster, zone="Europe/Oslo"):
    page.context.new_cdp_session(page).send("Emulation.setTimezoneOverride", {"timezoneId": zone})
    page.clock.set_fixed_time(NOON)
    visit(page, cluster)
    wait_for(page, "#served-by", "the leader is")
    page.fill("[name=mw]", "6 MW")


def preview(page, expected="Would be accepted", **fields):
    for name, value in fields.items():
        page.fill(f"[name={name}]", value)
    page.click("#preview")
    return wait_for(page, OUTCOME, expected)


def send(page, expected):
    page.click("#send")
    return wait_for(page, OUTCOME, expected)


@pytest.mark.parametrize("state", ["ended", "cancelled"])
def test_the_id_of_an_event_that_is_over_is_not_accepted(page, cluster, state):
    over = replace(PEAK, state=state, verdict="kept")
    script(cluster, GetStatus=status_with(), SubmitEvent=over)
    open_form(page, cluster)
    preview(page, name="peak")
    assert "Nothing is shed" in send(page, "That event is over")
    assert tone(page, OUTCOME) == "warn"
    script(cluster, GetStatus=status_with(accepted_ids=["peak"], leader="c1"), GetEvent=over)
    wait_for(page, "#served-by", "the leader is c1")
    preview(page, "That event is over", name="peak ")
    assert page.is_disabled("#send")


def test_accepted_is_not_said_of_an_event_that_has_since_been_cancelled(page, cluster):
    book = Book(cluster)
    open_form(page, cluster)
    preview(page, name="peak")
    send(page, "Accepted")
    book.events["peak"] = replace(PEAK, state="cancelled")
    wait_for(page, OUTCOME, "“peak” was cancelled")


def test_a_half_typed_start_is_refused_as_incomplete(page, cluster):
    open_form(page, cluster)
    assert "For the whole site: drop by 6.00 MW, starting at once" in preview(page)
    page.focus("[name=start]")
    page.keyboard.type("0702")
    send(page, "The start is incomplete")
    assert "incomplete" in preview(page, "No preview")
    assert submitted(cluster) == []


def test_both_answers_state_the_start_the_hall_and_the_grids_baseline(page, cluster):
    Book(cluster)
    open_form(page, cluster)
    page.select_option("[name=hall]", "hall0")
    for answer in (
        preview(page, start="2030-07-02T18:00", baseline="40 MW"),
        send(page, "Accepted"),
    ):
        assert "For hall hall0: drop by 6.00 MW, with the grid's baseline of 40.00 MW" in answer
        assert "2 Jul 2030, 18:00:00 CEST" in answer
    (request,) = submitted(cluster)
    start = datetime(2030, 7, 2, 16, tzinfo=UTC)
    assert request == api.EventRequest(request.id, 10, 1800, 6, None, start, "hall0", 40)


@pytest.mark.parametrize(
    ("zone", "skipped", "repeated"),
    [
        ("Europe/Oslo", "2031-03-30T02:30", "2030-10-27T02:30"),
        ("America/New_York", "2031-03-09T02:00", "2030-11-03T01:59"),
        ("Australia/Lord_Howe", "2030-10-06T02:15", "2031-04-06T01:45"),
    ],
)
def test_a_start_that_the_clocks_skip_or_repeat_is_refused(page, cluster, zone, skipped, repeated):
    open_form(page, cluster, zone)
    preview(page, f"does not exist in {zone}", start=skipped)
    preview(page, f"comes twice in {zone}", start=repeated)
    page.select_option("[name=zone]", "utc")
    preview(page)
    (request,) = asked(cluster, api.PreviewEvent)
    assert request.event.start == datetime.fromisoformat(repeated).replace(tzinfo=UTC)


def test_bad_input_is_explained_in_the_forms_own_words(page, cluster):
    open_form(page, cluster)
    for name, value, complaint in [
        ("mw", "", "The power is missing"),
        ("mw", "106.5", "The power needs its unit: write 106.5 kW or 106.5 MW"),
        ("mw", "-1 kW", "The power must be more than 0 and at most 100,000 MW"),
        ("within", "86401", "Within (seconds) must be more than 0 and at most 86,400"),
        ("hold", "20000", "Hold (minutes) must be more than 0 and at most 10,080"),
        ("baseline", "0 MW", "The grid's baseline must be more than 0"),
        ("name", "a\tb", "The id may not hold tabs"),
        ("name", "..", "The id needs more than dots"),
        ("start", "0030-07-01T12:00", "The start is more than a year from now"),
    ]:
        before = page.input_value(f"[name={name}]")
        preview(page, complaint, **{name: value})
        page.fill(f"[name={name}]", before)
    assert asked(cluster, api.PreviewEvent) == []
    script(cluster, PreviewEvent=api.Problem("invalid", "`hold_s` must be at most 9"))
    assert "`" not in preview(page, "Hold (minutes) has a value that the cluster does not take")


def test_a_refused_limit_is_answered_with_a_limit(page, cluster):
    request = api.EventRequest("low", 10, 1800, limit_mw=6)
    no = {"result": "refused", "state": "refused", "target_mw": None, "verdict": "none"}
    refused = event_view(request, feasible_mw=24.996, reason="caps", **no)
    script(cluster, PreviewEvent=views.Preview(False, 38, 6, 24.996, "caps", 0, 0, 0, 0, 0))
    open_form(page, cluster)
    preview(page, "Feasible: a drop of 24.99 MW")
    page.select_option("[name=kind]", "limit_mw")
    preview(page, "Feasible: a limit of 13.01 MW")
    script(cluster, SubmitEvent=refused)
    preview(page)
    send(page, "Feasible: a limit of 13.01 MW")
    script(cluster, GetStatus=status_with(refused, replace(refused, feasible_mw=0.0)))
    assert "Nothing was feasible" in wait_for(page, "#events", "a limit of 13.01 MW")


def test_an_old_preview_cannot_be_submitted(page, cluster):
    page.clock.install()
    visit(page, cluster)
    preview(page, mw="6 MW")
    page.clock.fast_forward("02:00")
    wait_for(page, OUTCOME, "out of date")
    assert page.is_disabled("#send")


def reload(page, cluster):
    page.reload()


def go_to_another_controller(page, cluster):
    cluster.controllers[0].answer = lambda _: NO_LEADER
    page.click("#peers a")
    wait_for(page, "#served-by", "served by c1")


@pytest.mark.parametrize("interruption", [None, reload, go_to_another_controller])
def test_a_lost_answer_makes_one_event_whatever_is_done_next(page, cluster, interruption):
    book = Book(cluster)
    book.losing = True
    open_form(page, cluster)
    preview(page)
    send(page, "may have been accepted")
    if interruption:
        interruption(page, cluster)
    preview(page, mw="7 MW")
    assert "drop by 6.00 MW" in wait_for(page, "#unanswered", "may have been accepted")
    assert not page.is_visible("#dismiss")
    send(page, "exists already")
    book.losing = False
    wait_for(page, "#unanswered", "Accepted, with a target of 32.00 MW")
    preview(page, "Amend it")
    assert len(book.events) == 1
    page.click("#dismiss")
    preview(page)
    send(page, "Accepted, with a target of 31.00 MW")
    assert len(book.events) == 2


def test_a_submission_that_never_arrived_can_be_sent_again_after_a_reload(page, cluster):
    cluster.answer(lambda x: None if isinstance(x, api.SubmitEvent) else canned(x))
    open_form(page, cluster)
    preview(page)
    with page.expect_request("**/v1/events"):
        send(page, "Submitting")
    page.reload()
    book = Book(cluster)
    page.click("#send-again")
    wait_for(page, OUTCOME, "Accepted")
    assert set(submitted(cluster)) == {made.request for made in book.events.values()}
    assert not page.is_visible("#unanswered")


def test_an_open_event_is_extended_shortened_and_deepened(page, cluster):
    odd = replace(PEAK, revision=2, request=replace(PEAK.request, hold_s=1000))
    script(cluster, GetStatus=status_with(odd))
    open_form(page, cluster)
    amend(page)
    wait_for(page, "#amend-outcome", "Nothing has been changed")
    assert not page.is_visible("[name=new-start]")
    for fields in ({"hold": "45"}, {"hold": "5"}, {"mw": "8 MW", "within": "20"}):
        amend(page, **fields)
        page.wait_for_selector("#amend", state="hidden")
    assert "Amended “peak”" in text_of(page, "#events-outcome")
    assert asked(cluster, api.AmendEvent) == [
        api.AmendEvent("peak", 3, hold_s=2700),
        api.AmendEvent("peak", 3, hold_s=300),
        api.AmendEvent("peak", 3, drop_mw=8, within_s=20),
    ]


def test_a_booking_is_moved(page, cluster):
    script(cluster, GetStatus=status_with(replace(PEAK, state="booked"), at=NOON - timedelta(1)))
    open_form(page, cluster)
    amend(page, start="2030-07-01T15:00", within="60")
    wait_for(page, "#events-outcome", "Amended")
    moved = api.AmendEvent("peak", 1, start=NOON + timedelta(hours=1), deadline_s=60)
    assert asked(cluster, api.AmendEvent) == [moved]


def test_an_amendment_that_is_refused_lost_or_overtaken_says_so(page, cluster):
    status = status_with(PEAK)
    script(cluster, GetStatus=status, AmendEvent=views.Amendment(False, 25.0, "caps", PEAK))
    open_form(page, cluster)
    amend(page, mw="30 MW")
    assert "a drop of 25.00 MW" in wait_for(page, "#amend-outcome", "stays as it was")
    page.select_option("[name=new-kind]", "limit_mw")
    amend(page, mw="5 MW")
    wait_for(page, "#amend-outcome", "a limit of 13.00 MW")
    script(cluster, GetStatus=status, AmendEvent=NO_LEADER)
    amend(page, mw="20 MW")
    wait_for(page, "#amend-outcome", "may have been amended")
    theirs = replace(PEAK, revision=1, request=replace(PEAK.request, drop_mw=9))
    script(cluster, GetStatus=status_with(theirs), AmendEvent=api.Problem("conflict", "overtaken"))
    wait_for(page, "#amend-terms", "drop by 9.00 MW")
    amend(page)
    assert "terms have changed" in wait_for(page, "#amend-outcome", "Not amended")
    assert {request.revision for request in asked(cluster, api.AmendEvent)} == {1}


def test_cancelling_an_event_that_has_ended_meanwhile_says_so(page, cluster):
    script(cluster, GetStatus=status_with(PEAK), CancelEvent=replace(PEAK, state="ended"))
    visit(page, cluster)
    page.get_by_role("button", name="Cancel", exact=True).click()
    page.get_by_role("button", name="Cancel the event").click()
    wait_for(page, "#events-outcome", "“peak” had already ended")


def test_a_submission_expires_long_before_the_page_calls_it_absent(page, cluster):
    Book(cluster)
    open_form(page, cluster)
    preview(page)
    with page.expect_request("**/v1/events") as sent:
        send(page, "Accepted")
    assert sent.value.headers["wattlease-call"]
    assert 0 < float(sent.value.headers["wattlease-expires"]) - time.time() + 60 < 70


def test_the_notice_is_of_the_last_lost_answer_whichever_controller_lost_it(page, cluster):
    Book(cluster).losing = True
    open_form(page, cluster)
    preview(page, name="old")
    send(page, "may have been accepted")
    later = {"request": {"id": "new", "drop_mw": 7, "deadline_s": 10, "hold_s": 60}, "sentAt": 1e15}
    link = urlencode({"token": cluster.secrets["operator"], "unanswered": json.dumps(later)})
    page.goto(f"https://{cluster.addresses[0]}/?again#{link}")
    wait_for(page, "#unanswered", "No answer came for “new”")


def test_a_sooner_deadline_for_a_deeper_target_is_sent_with_a_new_hold(page, cluster):
    fallen = replace(PEAK, fallen_mw=2.0)
    script(cluster, GetStatus=status_with(fallen))
    visit(page, cluster)
    page.get_by_role("button", name="Amend", exact=True).click()
    wait_for(page, "#amend-terms", "A drop counts from 36.00 MW")
    amend(page, within="5", hold="45")
    wait_for(page, "#events-outcome", "Amended")
    assert asked(cluster, api.AmendEvent) == [api.AmendEvent("peak", 1, hold_s=2700, within_s=5)]


def test_a_click_is_not_lost_when_its_event_changes_under_it(page, cluster):
    script(cluster, GetStatus=status_with(PEAK))
    visit(page, cluster)
    page.locator("#events").get_by_role("button", name="Cancel", exact=True).hover()
    page.mouse.down()
    script(cluster, GetStatus=status_with(replace(PEAK, submitted_by="other")))
    wait_for(page, "#events", "by other")
    page.mouse.up()
    page.wait_for_selector("#confirm")


def test_after_a_lost_answer_an_old_preview_cannot_be_submitted_either(page, cluster):
    page.clock.install()
    visit(page, cluster)
    script(cluster, SubmitEvent=NO_LEADER)
    preview(page, mw="6 MW")
    send(page, "No answer")
    assert page.is_enabled("#send")
    page.clock.fast_forward("02:00")
    assert page.is_disabled("#send")


def test_the_word_of_an_amendment_goes_when_another_cancels_the_event(page, cluster):
    amended = replace(PEAK, revision=1)
    script(cluster, GetStatus=status_with(PEAK), AmendEvent=views.Amendment(True, 0, "", amended))
    open_form(page, cluster)
    amend(page, mw="7 MW")
    wait_for(page, "#events-outcome", "Amended")
    script(cluster, GetStatus=status_with(replace(amended, state="cancelled")))
    wait_for(page, "#events", "cancelled")
    assert text_of(page, "#events-outcome") == ""


def test_the_first_deadline_can_be_asked_for_again_after_a_longer_one(page, cluster):
    terms = views.TermsView(1, PEAK.request, NOON, 32, 32, "grid", NOON, None, None, within_s=240)
    script(cluster, GetStatus=status_with(replace(PEAK, revision=1, terms=[terms])))
    open_form(page, cluster)
    amend(page, within=f"{PEAK.request.deadline_s:g}", hold="45")
    wait_for(page, "#events-outcome", "Amended")
    sooner = api.AmendEvent("peak", 2, hold_s=2700, within_s=PEAK.request.deadline_s)
    assert asked(cluster, api.AmendEvent) == [sooner]


def test_a_refused_limit_counts_from_the_load_that_is_left(page, cluster):
    fallen = replace(PEAK, fallen_mw=2.0)
    refused = views.Amendment(False, 25.0, "caps", fallen)
    script(cluster, GetStatus=status_with(fallen), AmendEvent=refused)
    open_form(page, cluster)
    amend(page)
    page.select_option("[name=new-kind]", "limit_mw")
    amend(page, mw="5 MW")
    wait_for(page, "#amend-outcome", "a limit of 11.00 MW")
