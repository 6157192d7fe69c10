"""Booking a standing limit, sending it limits and reading its report, on the page."""

import pytest
from msgspec.structs import replace

from tests.api.fakes import STANDING
from tests.web.browsing import asked, script, status_with, text_of, visit, wait_for
from tests.web.test_forms import open_form
from wattlease.model import api, views

pytestmark = pytest.mark.full

FEED = replace(STANDING, id="<b>feed</b>")


def test_one_with_no_end_and_a_default_is_booked_once_it_has_been_checked(page, cluster):
    open_form(page, cluster)
    page.fill("[name=stand-floor]", "26 MW")
    page.fill("[name=stand-fallback]", "30 MW")
    page.click("#stand-preview")
    wait_for(page, "#stand-outcome", "The silence is missing")
    assert page.is_disabled("#stand-send")
    page.fill("[name=stand-silence]", "60")
    page.click("#stand-preview")
    page.click("#stand-send")
    wait_for(page, "#stand-outcome", "is standing")
    [it] = [each.standing for each in asked(cluster, api.BookStandingLimit)]
    assert (it.floor_mw, it.deadline_s, it.end, it.default_mw, it.silence_s) == (
        26,
        4,
        None,
        30,
        60,
    )


def test_a_limit_is_sent_under_the_next_number_and_an_error_is_shown(page, cluster):
    status = status_with(standing_limits=[FEED])
    visit(page, cluster)
    under = api.Problem("invalid", "that is under the floor")
    for answer, says in ((under, "is as it was. that is under the floor"), (None, "Accepted")):
        script(cluster, GetStatus=status, SetLimit=answer)
        page.fill("[name=limit-mw]", "31.5 MW")
        page.click("#limit-send")
        page.click("#confirm-reserve-yes")
        wait_for(page, "#standing-outcome", says)
    assert asked(cluster, api.SetLimit) == [api.SetLimit(FEED.id, 8, 31.5)] * 2


def test_the_banner_says_whether_it_is_kept_and_a_reader_cannot_act(page, cluster):
    visit(page, cluster, "read")
    for power_mw, risks, headline in (
        (31, [], "Within the standing limit"),
        (34, [], "Over the standing limit"),
        (31, [views.Risk(FEED.id, None, "its floor is too low")], "A standing limit is at risk"),
    ):
        status = status_with(standing_limits=[FEED], power_mw=power_mw, risks=risks)
        script(cluster, GetStatus=status)
        wait_for(page, "#headline", headline)
    assert "1 standing limit at risk" in text_of(page, "#alerts")
    assert FEED.id in text_of(page, "#standing") and page.is_hidden("#set-limit")
    assert page.locator("#standing button").all_inner_texts() == ["Report", "CSV"]


def test_its_report_is_a_page_that_draws_its_chart_by_itself(page, cluster, tmp_path):
    script(cluster, GetStatus=status_with(standing_limits=[FEED]))
    visit(page, cluster)
    with page.expect_download() as download:
        page.locator("#standing").get_by_role("button", name="Report").click()
    download.value.save_as(saved := tmp_path / "report.html")
    page.goto(saved.as_uri())
    page.wait_for_selector("#chart canvas")
    assert "Every limit was kept" in text_of(page, ".verdict")
