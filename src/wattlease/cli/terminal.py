"""What every command prints and how it exits. Users' text is never markup or an escape sequence."""

import sys
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from enum import IntEnum, StrEnum
from typing import TYPE_CHECKING, Annotated, NoReturn, TypeVar

import typer

if TYPE_CHECKING:
    from rich.console import Console, RenderableType
    from rich.table import Table
    from rich.text import Text

View = TypeVar("View")

_UNWRAPPED = 100_000
_UNSEEN = frozenset(("Cc", "Cs", "Zl", "Zp"))
_REORDERING = frozenset(("LRE", "RLE", "LRO", "RLO", "PDF", "LRI", "RLI", "FSI", "PDI"))


class Exit(IntEnum):
    OK = 0
    FAILED = 1
    INVALID = 2
    REFUSED = 3
    NOT_FOUND = 4
    CONFLICT = 5
    UNAVAILABLE = 6
    NOT_ALLOWED = 7
    OVER_LIMIT = 8


class Format(StrEnum):
    TEXT = "text"
    JSON = "json"


FormatOption = Annotated[Format, typer.Option("--format", help="json is the API's own answer.")]


def plain(text: str, keep: str = "") -> str:
    """Spell out every character that a terminal would obey, but for those in `keep`."""
    if text.isprintable():
        return text
    return "".join(
        ascii(char)[1:-1] if _obeyed(char) and char not in keep else char for char in text
    )


def _obeyed(char: str) -> bool:
    return unicodedata.category(char) in _UNSEEN or unicodedata.bidirectional(char) in _REORDERING


def warn(message: str) -> None:
    print(plain(message, keep="\n"), file=sys.stderr)


def fail(message: str, code: Exit = Exit.INVALID) -> NoReturn:
    warn(f"error: {message}")
    raise typer.Exit(code)


def console() -> "Console":
    from rich.console import Console

    width = None if sys.stdout.isatty() else _UNWRAPPED
    return Console(markup=False, emoji=False, highlight=False, width=width)


def show(view: View, output: Format, render: "Callable[[View], RenderableType]") -> None:
    if output is Format.JSON:
        print_json(view, indent=2)
    else:
        print_text(render(view))


def print_text(text: "RenderableType") -> None:
    screen = console()
    with screen.capture() as drawn:
        screen.print(text)
    # Rich pads every cell to its column's width.
    print("\n".join(line.rstrip() for line in drawn.get().splitlines()), flush=True)


def print_json(view: object, indent: int | None) -> None:
    import json

    import msgspec

    # The standard encoder escapes all but ASCII, which keeps 8-bit controls off the terminal.
    print(json.dumps(msgspec.to_builtins(view), indent=indent), flush=True)


def styled(value: object, style: str = "") -> "Text":
    from rich.text import Text

    if isinstance(value, Text):
        return value
    return Text("-" if value is None else plain(str(value)), style=style)


def stack(*parts: "RenderableType") -> "RenderableType":
    from rich.console import Group

    return Group(*parts)


def table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> "Table":
    from rich.table import Table

    grid = Table(box=None, pad_edge=False, show_header=any(headings), header_style="bold")
    for heading in headings:
        grid.add_column(heading, overflow="fold")
    for row in rows:
        grid.add_row(*map(styled, row))
    return grid


def facts(*pairs: tuple[str, object]) -> "Table":
    """Labelled values, leaving out those that are absent."""
    rows = [(styled(label, "dim"), value) for label, value in pairs if value not in (None, "")]
    return table(("", ""), rows)
