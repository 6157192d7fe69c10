"""`wattlease history`."""

from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.terminal import Format, FormatOption, show, table, warn
from wattlease.cli.wording import at_most, duration, power

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.chronicle import HourView

IN_SHADOW = (
    "Servers in shadow mode count here only by their caps, since their jobs' stops are yet to be "
    "measured. `wattlease offer` shows what those would add."
)
NOTHING_YET = "Nothing is logged for these days. A leader adds to the history every 10 minutes."


def command(
    days: Annotated[int, typer.Option(min=1, max=400, help="How far back.")] = 7,
    csv: Annotated[
        bool, typer.Option("--csv", help="For a spreadsheet, with times in UTC.")
    ] = False,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Show each past hour's power, and the drop that the site could have offered throughout it."""
    from wattlease.model.chronicle import MOST_DAYS_A_REQUEST as STEP

    until = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=1)
    hours = []
    with connect(config) as client:
        for back in range(days, 0, -STEP):
            since = until - timedelta(days=back)
            hours += client.history(since, min(since + timedelta(days=STEP), until))
        if client.status().control:
            warn(IN_SHADOW)
    if not hours:
        warn(NOTHING_YET)
    if csv:
        from wattlease.reports.statement import history_csv

        print(history_csv(hours), end="")
    else:
        show(hours, output, _render)


def _render(hours: "list[HourView]") -> "RenderableType":
    from wattlease.model.views import OFFER_DEADLINES_S

    firm = (f"FIRM IN {duration(deadline_s)}" for deadline_s in OFFER_DEADLINES_S)
    rows = [
        (
            f"{hour.since.astimezone():%a %Y-%m-%d %H:%M}",
            duration(hour.watched_s),
            *map(power, (hour.mean_mw, hour.least_mw, hour.most_mw)),
            *map(at_most, hour.firm_mw),
        )
        for hour in hours
    ]
    return table(("HOUR", "WATCHED", "MEAN", "LEAST", "MOST", *firm), rows)
