"""Options that several commands share, and the reading of their values."""

import re
import secrets
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.terminal import fail
from wattlease.config import quantities

if TYPE_CHECKING:
    from wattlease.model.tree import Where

RackOption = Annotated[
    str | None, typer.Option("--rack", help="One rack of that hall, as a trial.")
]
HallOption = Annotated[str | None, typer.Option("--hall", help="One hall, not the whole site.")]
ScopeOption = Annotated[
    str | None, typer.Option("--scope", metavar="NAME", help="One feed, hall, row or rack.")
]
ProgrammeOption = Annotated[
    str | None,
    typer.Option("--programme", metavar="NAME", help="Drops of different programmes add up."),
]
IdOption = Annotated[
    str | None,
    typer.Option("--id", help="A name of your own, which makes the command safe to run again."),
]
_MISREAD_FRACTION = re.compile(r"(?<!\d\d:\d\d:\d\d)(?<!\d{6})[.,]")
"""`fromisoformat` takes any for a fraction of a second, even one that follows the hour."""


def quantity(read: Callable[[str], float], option: str, text: str) -> float:
    try:
        return read(text)
    except ValueError as error:
        fail(f"{option}: {error}")


def positive(read: Callable[[str], float], option: str, text: str) -> float:
    value = quantity(read, option, text)
    if value <= 0:
        fail(f"{option}: {text!r} must be more than zero")
    return value


def instant(option: str, text: str) -> datetime:
    """A time with its zone, or `+10m` from now."""
    from wattlease.api.parsing import YEARS

    at = _read_instant(option, text)
    if at.year not in YEARS:
        fail(f"{option}: {text!r} is not in the years {YEARS[0]} to {YEARS[-1]}")
    return at


def _read_instant(option: str, text: str) -> datetime:
    try:
        if text.startswith("+"):
            ahead_s = quantity(quantities.seconds, option, text[1:])
            return datetime.now(UTC) + timedelta(seconds=ahead_s)
        at = datetime.fromisoformat(text)
        if _MISREAD_FRACTION.search(text):
            fail(f"{option}: {text!r} has a dot or a comma in its time: write 17:30, with a colon")
        if at.tzinfo is None:
            fail(
                f"{option}: {text!r} {_why_no_instant(at)}: end it with Z or an offset like +01:00"
            )
        return at.astimezone(UTC)
    except (ValueError, OverflowError):
        fail(f"{option}: {text!r} is not a time like 2030-07-01T17:00+02:00 or +10m")


def _why_no_instant(local: datetime) -> str:
    before_s, after_s = (local.replace(fold=fold).timestamp() for fold in (0, 1))
    if before_s > after_s:
        return "does not exist here, since the clocks skip it for daylight saving"
    if before_s < after_s:
        return "comes twice here, since the clocks go back after daylight saving"
    return "has no time zone"


def name(option: str, text: str) -> str:
    """An id or a hall, as the API takes them."""
    import msgspec

    from wattlease.model.jobs import Name

    try:
        return msgspec.json.decode(msgspec.json.encode(text), type=Name)
    except UnicodeError:
        fail(f"{option}: {text!r} is not valid Unicode")
    except msgspec.ValidationError:
        fail(f"{option}: give 1 to 200 characters, none of them a control character")


def fresh_id(kind: str) -> str:
    return f"{kind}-{datetime.now(UTC):%Y%m%d-%H%M%S}-{secrets.token_hex(3)}"


def in_options(message: str, options: dict[str, str]) -> str:
    """The API's own words, with its fields named as the options are."""
    cause, _, place = message.partition(" - at `$.")
    words = f"{place.rstrip('`')}: {cause.replace('`float`', 'a number')}" if place else cause
    return re.sub(r"[a-z_.]+", lambda word: options.get(word[0], word[0]), words)


def where(hall: str | None, rack: str | None, scope: str | None) -> "Where":
    from wattlease.model.tree import Where

    if rack is not None and scope is not None:
        fail("give at most one of --rack and --scope")
    if rack is not None and hall is None:
        fail("say which hall the rack is in, with --hall")
    typed = zip(("--hall", "--rack", "--scope"), (hall, rack, scope), strict=True)
    return Where(*(None if text is None else name(option, text) for option, text in typed))
