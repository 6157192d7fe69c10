"""A schedule's report, as a page and as CSV. Each interval also has an event's report."""

from collections.abc import Callable

from msgspec.structs import astuple

from wattlease.model.schedule_views import BookedInterval, ScheduleView
from wattlease.reports.event_report import asset, csv_text, template
from wattlease.reports.tally import tally


def page(schedule: ScheduleView) -> str:
    return template("schedule.jinja").render(
        schedule=schedule,
        tally=tally(interval.verdict for interval in schedule.booked),
        delivered_mwh=sum(interval.delivered_mwh or 0.0 for interval in schedule.booked),
        style=asset("base.css"),
    )


def intervals_csv(schedule: ScheduleView) -> str:
    return csv_text(BookedInterval.__struct_fields__, map(astuple, schedule.booked))


SCHEDULE_PARTS: dict[str, Callable[[ScheduleView], str]] = {
    "schedule.html": page,
    "intervals.csv": intervals_csv,
}
