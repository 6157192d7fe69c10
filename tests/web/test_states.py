"""The page in Chromium, in states that scripted controllers can hold still."""

import pytest
from msgspec.structs import replace

from tests.api.fakes import JOB, NO_LEADER, STATUS, canned, event_view
from tests.web.browsing import script, submitted, visit, wait_for
from tests.web.traces import MARKUP, NAMES, trace
from wattlease.model import api, views

pytestmark = pytest.mark.full

HOLDING = event_view(api.EventRequest(MARKUP, 10, 1800, drop_mw=6))
KEPT = replace(STATUS, at=HOLDING.due, events=[HOLDING])


def test_the_headline_says_whether_the_promise_is_kept(page, cluster):
    in_hall = replace(HOLDING, request=replace(HOLDING.request, hall="hall0"), target_mw=9.0)
    visit(page, cluster)
    for changes, headline, tone in [
        ({}, "Promise being kept", "good"),
        ({"power_mw": 33.0}, "Over the limit", "bad"),
        ({"power_mw": 37.0, "at": HOLDING.start}, "Shedding", "busy"),
        ({"at_risk": True}, "at risk", "warn"),
        ({"events": [replace(HOLDING, verdict="missed")]}, "missed", "bad"),
        ({"events": []}, "No event in force", "idle"),
        ({"events": [HOLDING, in_hall]}, "Over the limit", "bad"),
    ]:
        script(cluster, GetStatus=replace(KEPT, **changes))
        wait_for(page, "#headline", headline)
        assert page.get_attribute("#verdict", "class") == f"verdict {tone}"


def test_stale_data_looks_stale_and_the_page_recovers(page, cluster):
    script(cluster, GetStatus=KEPT)
    visit(page, cluster)
    wait_for(page, "#headline", "Promise being kept")
    script(cluster, GetStatus=KEPT, GetOffer=NO_LEADER)
    page.wait_for_selector("#offer-panel.stale")
    cluster.answer(lambda _: NO_LEADER)
    assert "no leader" in wait_for(page, "#verdict", "No fresh data")
    page.wait_for_selector("#power-panel.stale")
    script(cluster, GetStatus=KEPT)
    wait_for(page, "#headline", "Promise being kept")
    page.wait_for_selector(".stale", state="detached")


def test_a_page_that_is_loaded_again_without_a_quorum_still_names_the_others(page, cluster):
    script(cluster, GetStatus=KEPT)
    visit(page, cluster)
    wait_for(page, "#headline", "Promise being kept")
    cluster.answer(lambda _: NO_LEADER)
    cluster.controllers[0].confirmed = NO_LEADER
    page.reload()
    assert "c0 answers" in wait_for(page, "#verdict", "No fresh data")
    wait_for(page, "#peers", "c1")


def test_names_stay_text_and_nothing_is_asked_of_another_host(page, cluster):
    jobs = [replace(JOB, id=name, why=MARKUP) for name in NAMES]
    script(cluster, GetStatus=KEPT, ListJobs=views.Page(jobs, 9), GetTrace=trace(id=MARKUP))
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    visit(page, cluster)
    wait_for(page, "#jobs", "=1+1")
    assert page.locator("#jobs bdi").all_text_contents() == list(NAMES)
    assert MARKUP in wait_for(page, "#detail", "holds")
    with page.expect_download() as download:
        page.get_by_role("button", name="jobs").click()
    assert "'=1+1" in download.value.path().read_text()
    assert all(url.startswith(f"https://{cluster.addresses[0]}/") for url in asked)
    assert "token" not in page.url


def test_signing_in_and_what_each_role_sees(page, cluster):
    page.goto(f"https://{cluster.addresses[0]}/")
    for token in ("wrong", cluster.secrets["read"]):
        page.fill("[name=token]", token)
        page.get_by_role("button", name="Sign in").click()
        wait_for(page, "body", "does not know that token")
    page.get_by_role("button", name="Report").wait_for()
    assert not page.is_visible("#send")
    assert page.get_by_role("button", name="Cancel").count() == 0
    page.click("#sign-out")
    page.fill("[name=token]", cluster.secrets["grid"])
    page.get_by_role("button", name="Sign in").click()
    assert "may not list jobs" in wait_for(page, "#jobs", "grid token")


def test_only_what_was_previewed_is_submitted_and_a_retry_keeps_its_id(page, cluster):
    script(cluster, SubmitEvent=NO_LEADER)
    visit(page, cluster)
    page.fill("[name=mw]", "5 MW")
    page.click("#preview")
    assert "10 capped, 2 paused" in wait_for(page, "#submit-outcome", "Would be accepted")
    page.fill("[name=mw]", "6 MW")
    assert page.is_disabled("#send")
    page.click("#preview")
    page.click("#send")
    wait_for(page, "#submit-outcome", "may have been accepted")
    script(cluster)
    page.click("#send")
    wait_for(page, "#submit-outcome", "Accepted, with")
    first, second = submitted(cluster)
    assert first == second == api.EventRequest(first.id, 10, 1800, drop_mw=6)


def test_jobs_are_listed_a_page_at_a_time(page, cluster):
    jobs = [replace(JOB, id=f"job-{number}.") for number in range(70)]

    def answer(asked):
        if isinstance(asked, api.ListJobs):
            return views.Page(jobs[asked.offset : asked.offset + asked.limit], len(jobs))
        return canned(asked)

    cluster.answer(answer)
    visit(page, cluster)
    page.click("#jobs-on")
    assert "job-49." not in wait_for(page, "#jobs", "job-69.")
    del jobs[5:]
    wait_for(page, "#jobs", "job-0.")
    assert not page.is_visible("#jobs-back")


def test_one_hall_can_be_shown_alone(page, cluster):
    hall = replace(STATUS.halls[0], name="a&b", power_mw=9.5, target_mw=9.75)
    script(cluster, GetStatus=replace(KEPT, halls=[hall]), GetOffer=views.Offer("a&b", 12.0, []))
    visit(page, cluster)
    page.select_option("#scope", "a&b")
    wait_for(page, "#baseline-mw", "12.00")
    assert (page.inner_text("#now-mw"), page.inner_text("#target-mw")) == (
        "9.50\xa0MW",
        "9.75\xa0MW",
    )
    assert api.GetPower(900, "a&b") in cluster.asked
