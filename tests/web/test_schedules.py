"""Schedules, programmes and mandatory orders on the page."""

import pytest

from tests.api.fakes import SCHEDULE, event_view
from tests.config.test_schedule_file import CLEAN, MEANT
from tests.web.browsing import asked, script, status_with, text_of, visit, wait_for
from wattlease.model import api, views
from wattlease.model.schedules import ScheduleRequest

pytestmark = pytest.mark.full


def choose(page, text):
    file = {"name": "day.csv", "mimeType": "text/csv", "buffer": text.encode()}
    page.set_input_files("[name=schedule-file]", file)
    page.click("#schedule-preview")


def test_a_file_is_tried_and_replaces_a_schedule_which_is_then_cancelled(page, cluster):
    script(cluster, ListSchedules=views.Page([SCHEDULE], 1))
    visit(page, cluster)
    page.fill("[name=schedule-name]", "day")
    choose(page, CLEAN.replace("Z", ""))
    wait_for(page, "#schedule-outcome", "day.csv:2:")
    assert page.is_disabled("#schedule-send")
    choose(page, CLEAN)
    page.get_by_role("button", name="Replace all").click()
    wait_for(page, "#schedule-outcome", "Accepted")
    assert asked(cluster, api.SubmitSchedule) == [
        api.SubmitSchedule(ScheduleRequest("day", MEANT, 3, SCHEDULE.hall, SCHEDULE.programme))
    ]
    page.get_by_role("button", name="Cancel all").click()
    page.get_by_role("button", name="Cancel the schedule").click()
    wait_for(page, "#schedules-outcome", "<script>")
    assert asked(cluster, api.CancelSchedule) == [api.CancelSchedule(SCHEDULE.id)]


def test_an_order_that_is_not_met_is_not_shown_as_a_promise_kept(page, cluster):
    request = api.EventRequest("order", 10, 1800, limit_mw=5, programme="flex", mandatory=True)
    order = event_view(request, target_mw=32, ordered_mw=5, feasible_mw=6)
    script(cluster, GetStatus=status_with(events=[order]))
    visit(page, cluster)
    wait_for(page, "#headline", "less than was ordered")
    assert "32.00 MW is promised" in text_of(page, "#events")
