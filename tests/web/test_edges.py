"""The page in Chromium, at the moments when it used to give a wrong answer."""

import re
from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.api.fakes import JOB, NO_LEADER, NOON, canned
from tests.control.live import LiveSite
from tests.web.browsing import (
    amend,
    asked,
    event,
    script,
    status_with,
    text_of,
    tone,
    visit,
    wait_for,
)
from wattlease.model import api, views
from wattlease.model.findings import Stretch
from wattlease_lab.scenario.schema import JobGroup

pytestmark = pytest.mark.full

PEAK = event("peak")
MINUTE = timedelta(minutes=1)
NOTE_LABELS = """
const { fillText, clearRect } = CanvasRenderingContext2D.prototype;
CanvasRenderingContext2D.prototype.clearRect = function (...all) {
  window.labels = [];
  clearRect.apply(this, all);
};
CanvasRenderingContext2D.prototype.fillText = function (...all) {
  window.labels?.push(all[0].replace("\\u00a0", " "));
  fillText.apply(this, all);
};
"""


def test_a_page_that_is_loaded_as_a_quorum_returns_is_not_green_at_first(page, cluster):
    script(cluster, GetStatus=status_with(PEAK, at=PEAK.due + MINUTE, led_s=0.5))
    visit(page, cluster)
    wait_for(page, "#detail", "holds for another")
    assert tone(page) == "warn"
    script(cluster, GetStatus=status_with(PEAK, at=PEAK.due + 2 * MINUTE, led_s=60.5))
    wait_for(page, "#headline", "Promise being kept")


def test_a_leader_that_cannot_govern_is_red_whatever_its_last_figures(page, cluster):
    script(cluster, GetStatus=status_with(PEAK, leader_fault="a bug", failed_shutdowns=["n1"]))
    visit(page, cluster)
    assert "a bug" in wait_for(page, "#verdict", "cannot govern") and tone(page) == "bad"
    assert "1 server not powering off" in text_of(page, "#alerts")


def test_the_chart_labels_the_next_target_and_not_the_last(page, cluster):
    over = event("over", state="ended", verdict="kept", end=PEAK.due + timedelta(seconds=20))
    now = over.end + timedelta(seconds=5)
    times = {"start": now, "due": now + timedelta(seconds=100), "end": now + 9 * MINUTE}
    coming = event("coming", state="booked", target_mw=30.0, **times)
    script(cluster, GetStatus=status_with(over, coming, at=now))
    page.add_init_script(NOTE_LABELS)
    visit(page, cluster)
    wait_for(page, "#target-mw", "30.00")
    targets = [label for label in page.evaluate("labels") if label.startswith("target")]
    assert targets == ["target 30.00 MW"]


def test_signing_in_goes_on_by_itself_once_there_is_a_quorum(page, cluster):
    controller = cluster.controllers[0]
    tokens, controller.confirmed = controller.confirmed, NO_LEADER
    cluster.answer(lambda _: NO_LEADER)
    visit(page, cluster)
    wait_for(page, "#sign-in-outcome", "Trying again")
    controller.confirmed = tokens
    cluster.answer(canned)
    page.wait_for_selector("#signed-in")
    assert not page.is_visible("#sign-in")


def test_throttles_and_their_cost_are_called_by_their_names(page, cluster):
    job = replace(JOB, action="paused", sliced=True, speed=0.24)
    preview = views.Preview(True, 38.0, 32.0, 9.0, "", 1, 0, 0, 0, 0.04, jobs_sliced=7)
    script(cluster, ListJobs=views.Page([job], 1), PreviewEvent=preview)
    visit(page, cluster)
    assert "24%" in wait_for(page, "#jobs", "throttled")
    page.fill("[name=mw]", "6 MW")
    page.click("#preview")
    wait_for(page, "#submit-outcome", "1 capped, 7 throttled. Throughput lost: 4.0%")


def serve(cluster, live, *kinds):
    """A simulated leader answers these requests."""
    cluster.answer(lambda asked: live.ask(asked) if isinstance(asked, kinds) else canned(asked))


def test_with_both_relays_dead_running_jobs_do_not_read_as_starting(page, cluster):
    live = LiveSite(jobs=(JobGroup("work", 18),))
    for relay in live.cluster.relays:
        relay.kill()
    live.wait(8)
    serve(cluster, live, api.ListJobs)
    visit(page, cluster)
    jobs = wait_for(page, "#jobs", "is silent, and caps itself")
    assert "capped at" in jobs and "starting" not in jobs and "0.0%" not in jobs


def test_a_preview_while_jobs_are_coming_back_has_a_cost(page, cluster):
    live = LiveSite(jobs=(JobGroup("work", 18),))
    live.take_offer("e", 120, hold_s=10)
    live.wait(131)
    serve(cluster, live, api.PreviewEvent)
    visit(page, cluster)
    page.fill("[name=mw]", "0.02 MW")
    page.fill("[name=within]", "600")
    page.click("#preview")
    cost = re.search(r"Throughput lost: (.*)%", wait_for(page, "#submit-outcome", "Would be"))
    assert 5 < float(cost[1]) < 15


def test_an_unknown_verdict_comes_with_its_reason(page, cluster):
    found = [Stretch("unread", PEAK.due, PEAK.due + MINUTE, 32.0)]
    script(cluster, GetStatus=status_with(replace(PEAK, verdict="unknown", evidence=found)))
    visit(page, cluster)
    wait_for(page, "#events", "too few meters were read")


@pytest.mark.parametrize("time", [{"start": "2030-07-01T15:00"}, {"within": "600"}], ids=str)
def test_a_new_time_is_not_dropped_in_silence_when_the_window_opens(page, cluster, time):
    script(cluster, GetStatus=status_with(replace(PEAK, state="booked"), at=NOON))
    visit(page, cluster)
    page.get_by_role("button", name="Amend", exact=True).click()
    for name, value in time.items():
        page.fill(f"[name=new-{name}]", value)
    script(cluster, GetStatus=status_with(PEAK))
    wait_for(page, "#amend-within", "Deeper within")
    amend(page, hold="45")
    assert "Not amended" in wait_for(page, "#amend-outcome", "the window has opened")
    assert asked(cluster, api.AmendEvent) == []
    amend(page)
    wait_for(page, "#events-outcome", "Amended")
    assert asked(cluster, api.AmendEvent) == [api.AmendEvent("peak", 1, hold_s=2700)]


def test_a_hold_that_has_already_run_out_ends_nothing_and_the_dialog_says_why(page, cluster):
    refusal = api.Problem("conflict", "this would end it now")
    script(cluster, GetStatus=status_with(PEAK, at=PEAK.due + 9 * MINUTE), AmendEvent=refusal)
    visit(page, cluster)
    amend(page, hold="5")
    assert "Not amended" in wait_for(page, "#amend-outcome", "this would end it now")
    assert [request.may_end for request in asked(cluster, api.AmendEvent)] == [False]


def test_an_amendment_is_the_same_call_again_only_while_it_is_unanswered_and_unchanged(
    page, cluster
):
    calls, lost = [], api.Problem("unavailable", "no leader")
    page.on("request", lambda sent: calls.append(sent.headers.get("wattlease-call")))
    script(cluster, GetStatus=status_with(PEAK))
    visit(page, cluster)
    for hold, answer in [(45, lost), (50, lost), (50, api.Problem("conflict", "no")), (50, lost)]:
        script(cluster, GetStatus=status_with(PEAK), AmendEvent=answer)
        amend(page, hold=str(hold))
        wait_for(page, "#amend-outcome", "safe to try" if answer is lost else "Not amended")
    first, second, again, new = filter(None, calls)
    assert again == second and len({first, second, new}) == 3
