"""`wattlease event`: ask for less power, and follow what was promised."""

import shlex
from datetime import UTC, datetime
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import paging, report
from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.event_terms import TypedTerms
from wattlease.cli.event_text import (
    HEADINGS,
    OVER,
    event_row,
    over,
    render_amendment,
    render_event,
    render_preview,
    render_timed_event,
)
from wattlease.cli.options import (
    HallOption,
    IdOption,
    ProgrammeOption,
    RackOption,
    ScopeOption,
    fresh_id,
    name,
    where,
)
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, show, warn

if TYPE_CHECKING:
    from wattlease.client.blocking import Client
    from wattlease.model.api import EventRequest
    from wattlease.model.views import EventView

app = typer.Typer(
    help="Submit, preview, amend, follow and cancel grid events.", no_args_is_help=True
)

Id = Annotated[str, typer.Argument(help="The event's id.")]
Within = Annotated[str, typer.Option(metavar="TIME", help="The deadline, such as 10s.")]
Hold = Annotated[str, typer.Option(metavar="TIME", help="How long to stay there, such as 30m.")]
Drop = Annotated[
    str | None, typer.Option(metavar="POWER", help="Go this far below the baseline, such as 6MW.")
]
Limit = Annotated[str | None, typer.Option(metavar="POWER", help="Or stay under this power.")]
Baseline = Annotated[
    str | None,
    typer.Option(metavar="POWER", help="The grid's own baseline, for --drop to count from."),
]
Mandatory = Annotated[
    bool,
    typer.Option("--mandatory", help="It cannot be refused: the site gives all that it can."),
]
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
    baseline: Baseline = None,
    at: At = None,
    hall: HallOption = None,
    rack: RackOption = None,
    scope: ScopeOption = None,
    programme: ProgrammeOption = None,
    mandatory: Mandatory = False,
    id: IdOption = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Ask for a drop or a limit. Exits 3 if it is refused, and says how much is feasible."""
    from msgspec.structs import replace

    terms = TypedTerms(within=within, hold=hold, drop=drop, limit=limit, baseline=baseline, at=at)
    request = terms.request(
        fresh_id("event") if id is None else name("--id", id),
        where(hall, rack, scope),
        programme,
        mandatory,
    )
    with connect(config, undecided=_may_have_been("accepted", request.id)) as client:
        if id is None and at is None:
            # Time lost to a failover then counts against the deadline. With the user's own id,
            # a start that differed from run to run would turn a second run into a conflict.
            request = replace(request, start=datetime.now(UTC))
        event = _submit(client, request)
    show(event, output, render_event)
    if event.state in OVER:
        fail(f"{over(event)}. Nothing is shed: submit a new one under another id", Exit.CONFLICT)
    raise typer.Exit(Exit.OK if event.result == "accepted" else Exit.REFUSED)


def _submit(client: "Client", request: "EventRequest") -> "EventView":
    """If the id belongs to an event that is over, that event, whatever its terms were."""
    from wattlease.api.errors import ApiError

    try:
        return client.submit_event(request)
    except ApiError as error:
        if error.code == "conflict" and (event := client.event(request.id)).state in OVER:
            return event
        raise


def _may_have_been(done: str, id: str) -> str:
    return f"It may still have been {done}: see `wattlease event show {shlex.quote(id)}`."


@app.command()
def preview(
    within: Within,
    hold: Hold,
    drop: Drop = None,
    limit: Limit = None,
    baseline: Baseline = None,
    at: At = None,
    hall: HallOption = None,
    rack: RackOption = None,
    scope: ScopeOption = None,
    programme: ProgrammeOption = None,
    mandatory: Mandatory = False,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Show whether an event would be accepted (else exit 3), and its cost. Books nothing."""
    terms = TypedTerms(within=within, hold=hold, drop=drop, limit=limit, baseline=baseline, at=at)
    request = terms.request(fresh_id("preview"), where(hall, rack, scope), programme, mandatory)
    with connect(config) as client:
        answer = client.preview_event(request)
    show(answer, output, partial(render_preview, request))
    raise typer.Exit(Exit.OK if answer.accepted else Exit.REFUSED)


@app.command()
def amend(
    id: Id,
    hold: Annotated[
        str | None, typer.Option(metavar="TIME", help="The window's new length, from its opening.")
    ] = None,
    until: Annotated[
        str | None, typer.Option(metavar="WHEN", help="Or its new end, written as for --at.")
    ] = None,
    drop: Drop = None,
    limit: Limit = None,
    within: Annotated[
        str | None,
        typer.Option(
            metavar="TIME", help="The new deadline. In an open window: how soon to be deeper."
        ),
    ] = None,
    at: Annotated[
        str | None,
        typer.Option(metavar="WHEN", help="The new start: 2030-07-01T17:00+02:00, or +10m."),
    ] = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Extend, shorten, move or deepen an event. If refused (exit 3), it stands as it was."""
    terms = TypedTerms(within=within, hold=hold, until=until, drop=drop, limit=limit, at=at)
    if terms == TypedTerms():
        fail("say what to change: --hold, --until, --drop, --limit, --within or --at")
    with connect(config, undecided=_may_have_been("amended", id)) as client:
        event = client.event(name("ID", id))
        if event.state in OVER or event.state == "refused":
            fail(f"{over(event)}, so it cannot be amended", Exit.CONFLICT)
        amendment = terms.amendment(event)
        answer = client.amend_event(amendment)
    show(answer, output, partial(render_amendment, amendment))
    raise typer.Exit(Exit.OK if answer.accepted else Exit.REFUSED)


@app.command("show")
def show_one(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Show one event, and where its time went."""
    with connect(config) as client:
        show(client.event(name("ID", id)), output, render_timed_event)


@app.command("list")
def list_all(
    prefix: Annotated[str, typer.Option(help="Only ids that start with this.")] = "",
    count: paging.CountOption = paging.COUNT,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """List events, newest first."""
    with connect(config) as client:
        page = paging.collect(
            partial(client.events, prefix=prefix and name("--prefix", prefix)),
            lambda x: x.id,
            count,
        )
    paging.show_page(page, output, HEADINGS, event_row)


@app.command()
def cancel(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """End an event now. Power comes back within the ramp limit."""
    with connect(config, undecided="It is safe to run this again.") as client:
        event = client.cancel_event(name("ID", id))
    show(event, output, render_event)
    if event.state != "cancelled":
        had = "was refused" if event.state == "refused" else "had already ended"
        warn(f"There was nothing to cancel: the event {had}.")


app.command("report")(report.command)
