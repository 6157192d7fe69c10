"""`wattlease limit`: book a standing limit, send limits under it, and prove that they were kept."""

import shlex
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import limit_text, paging
from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.event_terms import megawatts
from wattlease.cli.options import (
    HallOption,
    IdOption,
    ScopeOption,
    fresh_id,
    in_options,
    instant,
    name,
    positive,
    quantity,
    where,
)
from wattlease.cli.reserve_text import OVER
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, show, warn
from wattlease.config import quantities

if TYPE_CHECKING:
    from wattlease.model.standing import StandingLimitRequest
    from wattlease.model.standing_views import StandingLimitView

app = typer.Typer(help="Book a standing limit, and send limits under it.", no_args_is_help=True)

Id = Annotated[str, typer.Argument(help="The standing limit's id.")]
Number = Annotated[
    int | None,
    typer.Option(
        min=0,
        max=2**53 - 1,
        help="Orders the limits. Give it to make the command safe to run again.",
        show_default="just after the latest",
    ),
]
_time, _when, _power = (partial(typer.Option, metavar=each) for each in ("TIME", "WHEN", "POWER"))
_OPTIONS = {
    "floor_mw": "--floor",
    "deadline_s": "--within",
    "start": "--from",
    "end": "--until",
    "default_mw": "--default",
    "silence_s": "--after",
}


def _with_terms(
    act: "Callable[[StandingLimitRequest, Format, ConfigOption], None]",
) -> Callable[..., None]:
    """A command that takes a standing limit's terms."""

    def command(
        floor: Annotated[str, _power(help="The lowest limit that may be sent, such as 26MW.")],
        within: Annotated[str, _time(help="From a limit until it is met, such as 4s.")],
        start: Annotated[str | None, _when("--from", help="Its start.", show_default="now")] = None,
        until: Annotated[str | None, _when(help="Its end.", show_default="never")] = None,
        default: Annotated[str | None, _power(help="The limit if the sender is silent.")] = None,
        after: Annotated[str | None, _time(help="The silence that brings the default.")] = None,
        hall: HallOption = None,
        scope: ScopeOption = None,
        id: IdOption = None,
        output: FormatOption = Format.TEXT,
        config: ConfigOption = None,
    ) -> None:
        import msgspec

        from wattlease.model.standing import StandingLimitRequest

        fields = {
            "id": fresh_id("limit") if id is None else name("--id", id),
            "floor_mw": megawatts("--floor", floor),
            "deadline_s": positive(quantities.seconds, "--within", within),
            "start": None if start is None else instant("--from", start),
            "end": None if until is None else instant("--until", until),
            **where(hall, None, scope)._asdict(),
            "default_mw": megawatts("--default", default),
            "silence_s": None if after is None else positive(quantities.seconds, "--after", after),
        }
        try:
            request = msgspec.convert(fields, StandingLimitRequest)
        except ValueError as error:
            fail(in_options(str(error), _OPTIONS))
        act(request, output, config)

    command.__doc__ = act.__doc__
    return command


@app.command("book")
@_with_terms
def book(request: "StandingLimitRequest", output: Format, config: ConfigOption) -> None:
    """Agree to obey any limit down to a floor. Exits 3 if refused, and gives the lowest floor."""
    see = f"`wattlease limit show {shlex.quote(request.id)}`"
    with connect(config, undecided=f"It may still have been accepted: see {see}.") as client:
        standing = client.book_standing_limit(request)
    show(standing, output, limit_text.render_standing)
    if standing.state in OVER:
        fail("that standing limit is over: book a new one under another id", Exit.CONFLICT)
    raise typer.Exit(Exit.OK if standing.result == "accepted" else Exit.REFUSED)


@app.command("preview")
@_with_terms
def preview(request: "StandingLimitRequest", output: Format, config: ConfigOption) -> None:
    """Show whether it would be accepted (else exit 3), and the lowest floor. Books nothing."""
    with connect(config) as client:
        standing = client.preview_standing_limit(request)
    show(standing, output, limit_text.render_preview)
    raise typer.Exit(Exit.OK if standing.result == "accepted" else Exit.REFUSED)


@app.command("set")
def set_one(
    id: Id,
    power: Annotated[str, typer.Argument(help="The new limit, such as 31.5MW.")],
    number: Number = None,
    mandatory: Annotated[
        bool, typer.Option("--mandatory", help="Under the floor, give all that the site can.")
    ] = False,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Send the next limit."""
    is_zero = quantity(quantities.watts, "POWER", power) == 0
    _send(id, 0.0 if is_zero else megawatts("POWER", power), number, mandatory, output, config)


@app.command()
def lift(
    id: Id, number: Number = None, output: FormatOption = Format.TEXT, config: ConfigOption = None
) -> None:
    """Have no limit until the next is sent. The booking stands."""
    _send(id, None, number, False, output, config)


def _send(
    id: str,
    limit_mw: float | None,
    number: int | None,
    mandatory: bool,
    output: Format,
    config: ConfigOption,
) -> None:
    see = f"It may still have been taken: see `wattlease limit show {shlex.quote(name('ID', id))}`."
    with connect(config, undecided=see) as client:
        number, turn = _next_rank(client.standing_limit(id)) if number is None else (number, None)
        receipt = client.set_limit(id, limit_mw, number=number, mandatory=mandatory, turn=turn)
    show(receipt, output, limit_text.render_receipt)
    raise typer.Exit(Exit.OK if receipt.result == "accepted" else Exit.CONFLICT)


def _next_rank(standing: "StandingLimitView") -> tuple[int, int]:
    """A number and a turn that leave the sender its next number."""
    number = standing.latest.number if standing.latest else None
    return -1 if number is None else number, (standing.turn or 0) + 1


@app.command("show")
def show_one(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Show one standing limit, the limit in force, and the verdict so far."""
    with connect(config) as client:
        show(client.standing_limit(name("ID", id)), output, limit_text.render_standing)


@app.command("list")
def list_all(
    count: paging.CountOption = paging.COUNT,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """List standing limits, newest first."""
    with connect(config) as client:
        page = paging.collect(client.standing_limits, lambda x: x.id, count)
    paging.show_page(page, output, limit_text.HEADINGS, limit_text.standing_row)


@app.command()
def cancel(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """End a standing limit now. Power comes back within the ramp limit."""
    with connect(config, undecided="It is safe to run this again.") as client:
        show(client.cancel_standing_limit(name("ID", id)), output, limit_text.render_standing)


@app.command("forget-adapter")
def forget_adapter(id: Id, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Stop warning that its adapter is silent, once you have retired that for good."""
    with connect(config, undecided="It is safe to run this again.") as client:
        show(client.check_in(name("ID", id), None), output, limit_text.render_standing)


@app.command()
def report(
    id: Id,
    out: Annotated[Path, typer.Option(help="The folder to write the files in.")] = Path(),
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Write its report so far as an HTML page and a CSV table, and print its figures."""
    from wattlease.reports.limit_report import write

    with connect(config) as client:
        made = client.limit_report(name("ID", id))
    try:
        saved = write(made, out)
    except OSError as error:
        fail(f"cannot write {error.filename}: {error.strerror}", Exit.FAILED)
    show(made.standing, output, limit_text.render_standing)
    warn(saved.in_words())
