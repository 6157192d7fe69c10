"""The page calls nothing kept, measured or live that is not."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.api.fakes import NOON, RESERVE, SCHEDULE, SITE, STANDING, canned, event_view
from tests.config.test_schedule_file import CLEAN
from tests.web.browsing import asked, event, script, status_with, text_of, tone, visit, wait_for
from tests.web.test_forms import open_form
from tests.web.test_schedules import choose
from wattlease.model import api, views

pytestmark = pytest.mark.full

ORDER = api.EventRequest("order", 10, 1800, limit_mw=30, mandatory=True)


def test_an_order_is_green_only_at_the_level_that_was_ordered(page, cluster):
    order = event_view(ORDER, target_mw=32, ordered_mw=30, feasible_mw=6)
    script(cluster, GetStatus=status_with(order, power_mw=30.6))
    visit(page, cluster)
    assert "“order” orders 30.00 MW" in wait_for(page, "#verdict", "just over the level")
    assert tone(page) == "warn"
    script(cluster, GetStatus=status_with(order, power_mw=29.9))
    wait_for(page, "#headline", "Promise being kept")


def test_a_mandatory_limit_is_green_only_at_the_level_that_was_sent(page, cluster):
    owed_mw = STANDING.request.floor_mw - 1
    feed = replace(STANDING, owed_mw=owed_mw, request=replace(STANDING.request, hall=None))
    script(cluster, GetStatus=status_with(standing_limits=[feed], power_mw=1.02 * owed_mw))
    visit(page, cluster)
    wait_for(page, "#headline", "over a mandatory limit")
    script(cluster, GetStatus=status_with(standing_limits=[feed], power_mw=owed_mw))
    wait_for(page, "#headline", "Within the standing limit")


def test_a_fleet_is_not_green_on_a_silent_sites_last_reading(page, cluster):
    for controller in cluster.controllers:
        controller.is_fleet = True
    visit(page, cluster)
    for in_reach, headline in ((False, "a site is silent"), (True, "Promise being kept")):
        sites = [SITE, replace(SITE, site="south", in_reach=in_reach)]
        script(cluster, GetStatus=status_with(event("e"), sites=sites, halls=[]))
        wait_for(page, "#headline", headline)


def test_a_firing_has_no_target_under_nothing_and_no_countdown(page, cluster):
    firing = event("ffr.1", reserve="ffr", target_mw=-0.012, targets=[])
    script(cluster, GetStatus=status_with(firing))
    visit(page, cluster)
    assert "the target of 0.00 kW" in wait_for(page, "#detail", "until its reserve releases it")
    assert "target 0.00 kW" in text_of(page, "#events")


def test_an_order_that_was_short_is_no_firing(page, cluster):
    order = event_view(ORDER, ordered_mw=30, state="ended", verdict="short")
    script(cluster, GetStatus=status_with(order))
    visit(page, cluster)
    assert "firing" not in wait_for(page, "#alerts", "1 recent order not met in full")


def test_a_replacement_keeps_the_hall_and_the_programme(page, cluster):
    visit(page, cluster)
    page.fill("[name=schedule-name]", "day")
    choose(page, CLEAN)
    wait_for(page, "#schedule-outcome", "For hall hall0, in “flex”")
    page.get_by_role("button", name="Replace all").click()
    wait_for(page, "#schedule-outcome", "Accepted")
    [sent] = asked(cluster, api.SubmitSchedule)
    assert (sent.schedule.hall, sent.schedule.programme) == ("hall0", "flex")
    page.fill("[name=schedule-programme]", "other")
    choose(page, CLEAN)
    wait_for(page, "#schedule-outcome", "The programme must stay as it is")


def test_the_schedule_that_runs_next_comes_first_among_many(page, cluster):
    days = [replace(SCHEDULE, id=f"day{n}", since=NOON + timedelta(days=n)) for n in range(12)]
    days.reverse()

    def answer(request):
        if isinstance(request, api.ListSchedules):
            return views.Page(days[request.offset :][: request.limit], len(days))
        return canned(request)

    cluster.answer(answer)
    visit(page, cluster)
    assert wait_for(page, "#schedules", "day11").startswith("day0")


def test_a_cancelled_schedule_no_longer_reads_accepted(page, cluster):
    day = replace(SCHEDULE, id="day")
    visit(page, cluster)
    page.fill("[name=schedule-name]", "day")
    choose(page, CLEAN)
    page.get_by_role("button", name="Replace all").click()
    wait_for(page, "#schedule-outcome", "Accepted")
    for state in ("running", "cancelled"):
        script(cluster, ListSchedules=views.Page([replace(day, state=state)], 1))
        wait_for(page, "#schedules", state)
    assert text_of(page, "#schedule-outcome") == ""


@pytest.mark.parametrize(
    ("form", "fields", "listed", "panel"),
    [
        ("stand", {"stand-floor": "26 MW"}, {"standing_limits": [STANDING]}, "#standing"),
        (
            "book",
            {"reserve-mw": "12 MW", "reserve-within": "1", "reserve-hold": "30"}
            | {"reserve-end": "2030-07-01T21:00"},
            {"reserves": [RESERVE]},
            "#reserves",
        ),
    ],
)
def test_a_booking_that_is_over_no_longer_reads_live(page, cluster, form, fields, listed, panel):
    script(cluster, GetStatus=status_with(standing_limits=[]))
    open_form(page, cluster)
    for name, value in fields.items():
        page.fill(f"[name={name}]", value)
    page.click(f"#{form}-preview")
    page.click(f"#{form}-send")
    wait_for(page, f"#{form}-outcome", "” is ")
    script(cluster, GetStatus=status_with(**{"standing_limits": []} | listed))
    wait_for(page, panel, "<script>")
    script(cluster, GetStatus=status_with(standing_limits=[]))
    wait_for(page, panel, "No ")
    assert text_of(page, f"#{form}-outcome") == ""
