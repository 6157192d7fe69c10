"""`wattlease event`: ask for less power, and follow what was promised."""

import shlex
from datetime import UTC, datetime
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import paging, report
from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.event_text import HEADINGS, event_row, render_event, render_preview
from wattlease.cli.options import HallOption, IdOption, fresh_id, instant, positive
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, show, warn
from wattlease.runtime import quantities

if TYPE_CHECKING:
    from wattlease.model.api import EventRequest

app = typer.Typer(help="Submit, preview, follow and cancel grid events.", no_args_is_help=True)

Id = Annotated[str, typer.Argument(help="The event's id.")]
Within = Annotated[str, typer.Option(metavar="TIME", help="The deadline, such as 10s.")]
Hold = Annotated[str, typer.Option(metavar="TIME", help="How long to stay there, such as 30m.")]
Drop = Annotated[
    str | None, typer.Option(metavar="POWER", help="Go this far below the baseline, such as 6MW.")
]
Limit = Annotated[str | None, typer.Option(metavar="POWER", help="Or stay under this power.")]
At = Annotated[
    str | None,
    typer.Option(
        metavar="WHEN",
        show_default="now",
        help="When the deadline starts to run: 2030-07-01T17:00+02:00, or +10m.",
    ),
]


@app.command()
def submit(
    within: Within,
    hold: Hold,
    drop: Drop = None,
    limit: Limit = None,
    at: At = None,
    hall: HallOption = None,
    id: IdOption = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Ask for a drop or a limit. Exits 3 if it is refused, and says how much is feasible."""
    from msgspec.structs import replace

    request = _request(fresh_id("event") if id is None else id, within, hold, drop, limit, at, hall)
    check = f"wattlease event show {shlex.quote(request.id)}"
    with connect(config, undecided=f"It may still have been accepted: see `{check}`.") as client:
        if id is None and at is None:
            # Time lost to a failover then counts against the deadline. With the user's own id,
            # a start that differed from run to run would turn a second run into a conflict.
            request = replace(request, start=datetime.now(UTC))
        event = client.submit_event(request)
    show(event, output, render_event)
    raise typer.Exit(Exit.OK if event.result == "accepted" else Exit.REFUSED)


@app.command()
def preview(
    within: Within,
    hold: Hold,
    drop: Drop = None,
    limit: Limit = None,
    at: At = None,
    hall: HallOption = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Show whether an event would be accepted (else exit 3), and its cost. Changes nothing."""
    request = _request(fresh_id("preview"), within, hold, drop, limit, at, hall)
    with connect(config) as client:
        answer = client.preview_event(request)
    show(answer, output, render_preview)
    raise typer.Exit(Exit.OK if answer.accepted else Exit.REFUSED)


def _request(
    id: str,
    within: str,
    hold: str,
    drop: str | None,
    limit: str | None,
    at: str | None,
    hall: str | None,
) -> "EventRequest":
    from wattlease.model.api import EventRequest

    if (drop is None) == (limit is None):
        fail("give exactly one of --drop and --limit")
    return EventRequest(
        id=id,
        deadline_s=positive(quantities.seconds, "--within", within),
        hold_s=positive(quantities.seconds, "--hold", hold),
        drop_mw=None if drop is None else positive(quantities.watts, "--drop", drop) / 1e6,
        limit_mw=None if limit is None else positive(quantities.watts, "--limit", limit) / 1e6,
        start=None if at is None else instant("--at", at),
        hall=hall,
    )


@app.command("show")
def show_one(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Show one event."""
    with connect(config) as client:
        show(client.event(id), output, render_event)


@app.command("list")
def list_all(
    prefix: Annotated[str, typer.Option(help="Only ids that start with this.")] = "",
    count: paging.CountOption = paging.COUNT,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """List events, newest first."""
    with connect(config) as client:
        page = paging.collect(partial(client.events, prefix=prefix), count)
    paging.show_page(page, output, HEADINGS, event_row)


@app.command()
def cancel(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """End an event now. Power comes back within the ramp limit."""
    with connect(config, undecided="It is safe to run this again.") as client:
        event = client.cancel_event(id)
    show(event, output, render_event)
    if event.state != "cancelled":
        had = "was refused" if event.state == "refused" else "had already ended"
        warn(f"There was nothing to cancel: the event {had}.")


app.command("report")(report.command)
