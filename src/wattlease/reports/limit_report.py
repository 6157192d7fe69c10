"""A standing limit's report: one HTML page that needs no other file, and a CSV table."""

from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
from msgspec.structs import astuple

from wattlease.model.findings import MEANING
from wattlease.model.site import TARGET_SLACK
from wattlease.model.standing import MEAN_S
from wattlease.model.standing_views import LimitReport, LimitSpan
from wattlease.model.views import Target
from wattlease.reports.event_report import chart_assets, csv_text, file_name, template
from wattlease.reports.saving import SavedReport, save_pair


def page(report: LimitReport) -> str:
    return template("limit_report.jinja").render(
        site=report.site,
        standing=report.standing,
        plot=_plot(report),
        slack=TARGET_SLACK,
        mean_s=MEAN_S,
        meaning=MEANING,
        **chart_assets(),
    )


def spans_csv(report: LimitReport) -> str:
    rows = ((report.site, report.standing.id, *astuple(span)) for span in report.spans)
    return csv_text(("site", "id", *LimitSpan.__struct_fields__), rows)


LIMIT_PARTS: Mapping[str, Callable[[LimitReport], str]] = {
    "spans.csv": spans_csv,
    "report.html": page,
}


def part_name(report: LimitReport, part: str) -> str:
    """It has the time up to which the report reaches. A later report shows the same days more
    coarsely, and so must not take this one's place."""
    total = report.standing.total
    until = total.until if total else report.standing.start
    return file_name(report.standing.id, f"{until:%Y%m%dT%H%M%SZ}-{part}")


def write(report: LimitReport, folder: Path) -> SavedReport:
    """Raises `OSError`."""
    folder.mkdir(parents=True, exist_ok=True)
    table, its_page = (
        (folder / part_name(report, x), make(report)) for x, make in LIMIT_PARTS.items()
    )
    return save_pair(table, its_page)


def _plot(report: LimitReport) -> dict[str, object] | None:
    """The chart is an event's, so the limits are given to it as the targets of one window."""
    if not (sampled := [span for span in report.spans if span.power_mw is not None]):
        return None
    since, until = sampled[0].since, sampled[-1].until
    targets = [Target(x.since, x.until, x.limit_mw) for x in sampled if x.limit_mw is not None]
    window = {"start": since, "due": since, "end": until, "targets": targets}
    return {
        "times": [(span.since.timestamp() + span.until.timestamp()) / 2 for span in sampled],
        "power": [span.power_mw for span in sampled],
        "estimated": [0] * len(sampled),
        "gapS": 1.5 * max((span.until - span.since).total_seconds() for span in sampled),
        "event": msgspec.to_builtins(window)
        | {"result": "accepted", "verdict": report.standing.verdict},
        "slack": TARGET_SLACK,
        "standing": True,
        "nowS": until.timestamp(),  # So that no limit gets a label: there may be thousands.
    }
