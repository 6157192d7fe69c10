"""`wattlease schedule`: many intervals of limits or drops, from one file."""

import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import paging
from wattlease.cli.connection import TIMEOUT_S, ConfigOption, connect
from wattlease.cli.options import (
    HallOption,
    IdOption,
    ProgrammeOption,
    ScopeOption,
    fresh_id,
    name,
    where,
)
from wattlease.cli.schedule_text import HEADINGS, render_answer, render_schedule, schedule_row
from wattlease.cli.setup import explaining_errors
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, plain, show, warn

if TYPE_CHECKING:
    from wattlease.model.schedule_views import ScheduleView
    from wattlease.model.schedules import ScheduleRequest
    from wattlease.model.tree import Where

app = typer.Typer(
    help="Book, replace and cancel schedules of limits or drops.", no_args_is_help=True
)

Id = Annotated[str, typer.Argument(help="The schedule's id.")]
File = Annotated[Path, typer.Argument(help="CSV with start, end, and limit_mw or drop_mw.")]
Zone = Annotated[
    str | None, typer.Option(help="Of the file's times that have none, such as Europe/Oslo or UTC.")
]


@app.command()
def submit(
    file: File,
    zone: Zone = None,
    hall: HallOption = None,
    scope: ScopeOption = None,
    programme: ProgrammeOption = None,
    id: IdOption = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Book every interval, or none (exit 3). Either way it says what is feasible in each."""
    request = _request(
        fresh_id("schedule") if id is None else id, file, zone, where(hall, None, scope), programme
    )
    with connect(
        config, undecided=_may_have_been_accepted(request.id), timeout_s=_wait_s()
    ) as client:
        view = client.submit_schedule(request)
    _show_answer(view, output)


@app.command()
def preview(
    file: File,
    zone: Zone = None,
    hall: HallOption = None,
    scope: ScopeOption = None,
    programme: ProgrammeOption = None,
    replacing: Annotated[
        str | None, typer.Option(metavar="ID", help="In place of this one.")
    ] = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Show what is feasible in each interval. Books nothing, and exits 3 if any is infeasible."""
    request = _request(
        replacing or fresh_id("preview"), file, zone, where(hall, None, scope), programme
    )
    with connect(config, timeout_s=_wait_s()) as client:
        if replacing:
            request = _in_place_of(client.schedule(request.id), request)
        view = client.preview_schedule(request)
    show(view, output, lambda it: render_answer(it, booked=False))
    raise typer.Exit(Exit.OK if view.result == "accepted" else Exit.REFUSED)


@app.command()
def replace(
    id: Id,
    file: File,
    zone: Zone = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Put this file in place of all that is still to come. If refused (exit 3), nothing changes."""
    request = _request(id, file, zone, where(None, None, None), None)
    with connect(config, undecided=_may_have_been_accepted(id), timeout_s=_wait_s()) as client:
        view = client.submit_schedule(_in_place_of(client.schedule(request.id), request))
    _show_answer(view, output)


@app.command("show")
def show_one(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Show a schedule, with each interval's target and verdict."""
    with connect(config) as client:
        show(client.schedule(name("ID", id)), output, render_schedule)


@app.command("list")
def list_all(
    count: paging.CountOption = paging.COUNT,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """List schedules, the live ones first."""
    with connect(config) as client:
        page = paging.collect(client.schedules, lambda x: x.id, count)
    paging.show_page(page, output, HEADINGS, schedule_row)


@app.command()
def cancel(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """End the interval that is under way, and all later ones."""
    with connect(config, undecided="It is safe to run this again.") as client:
        view = client.cancel_schedule(name("ID", id))
    show(view, output, render_schedule)
    if view.state != "cancelled":
        warn("There was nothing to cancel.")


@app.command()
def report(
    id: Id,
    out: Annotated[Path, typer.Option(help="The folder to write in.")] = Path(),
    config: ConfigOption = None,
) -> None:
    """Write each interval's verdict, mean power and energy, as a page and as CSV."""
    from wattlease.reports.event_report import file_name
    from wattlease.reports.schedule_report import SCHEDULE_PARTS

    paths = {part: out / file_name(name("ID", id), part) for part in SCHEDULE_PARTS}
    if any(path.exists() for path in paths.values()):
        fail(f"{out} holds a report of it already, which may be fuller: give another --out")
    with connect(config) as client:
        view = client.schedule(id, whole=True)
    with explaining_errors():
        out.mkdir(parents=True, exist_ok=True)
        for part, path in paths.items():
            path.write_bytes(SCHEDULE_PARTS[part](view).encode())
    print(plain(f"Wrote {' and '.join(map(str, paths.values()))}."))


def _request(
    id: str, file: Path, zone: str | None, place: "Where", programme: str | None
) -> "ScheduleRequest":
    from wattlease.config.schedule_file import read_schedule
    from wattlease.config.sheet_times import named_zone
    from wattlease.model.schedules import ScheduleRequest

    try:
        intervals = read_schedule(file, None if zone is None else named_zone(zone))
    except ValueError as error:
        fail(str(error))
    return ScheduleRequest(
        name("the id", id),
        intervals,
        hall=place.hall,
        scope=place.scope,
        programme=None if programme is None else name("--programme", programme),
    )


def _in_place_of(old: "ScheduleView", request: "ScheduleRequest") -> "ScheduleRequest":
    from msgspec import structs

    if not (request.hall or request.scope):
        request = structs.replace(request, hall=old.hall, rack=old.rack, scope=old.scope)
    programme = request.programme or old.programme
    return structs.replace(request, revision=old.revision + 1, programme=programme)


def _wait_s() -> float:
    from wattlease.model.schedules import JUDGING_S

    return JUDGING_S + TIMEOUT_S


def _may_have_been_accepted(id: str) -> str:
    return f"It may still have been accepted: see `wattlease schedule show {shlex.quote(id)}`."


def _show_answer(view: "ScheduleView", output: Format) -> None:
    """A command that is run again gets its first answer, which may no longer be in force."""
    show(view, output, render_answer)
    if view.result == "refused":
        raise typer.Exit(Exit.REFUSED)
    if view.state == "cancelled" or view.revision != view.revision_in_force:
        since = "cancelled" if view.state == "cancelled" else "replaced"
        fail(f"that was an earlier answer, and the schedule has since been {since}", Exit.CONFLICT)
