"""Lists that the API gives out a page at a time."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from wattlease.cli.terminal import Format, show, table, warn

if TYPE_CHECKING:
    from wattlease.model.views import Page

Item = TypeVar("Item")

COUNT = 50
CountOption = Annotated[int, typer.Option("--count", min=0, help="How many to list; 0 for all.")]


def collect(fetch: "Callable[..., Page[Item]]", count: int) -> "Page[Item]":
    """`fetch` takes `offset` and `limit`. Each page is read at its own moment."""
    from wattlease.model.api import MAX_PAGE
    from wattlease.model.views import Page

    items: list[Item] = []
    while True:
        limit = min(MAX_PAGE, count - len(items)) if count else MAX_PAGE
        page = fetch(offset=len(items), limit=limit)
        items += page.items
        if not page.items or len(items) >= min(page.total, count or page.total):
            return Page(items, page.total)


def show_page(
    page: "Page[Item]",
    output: Format,
    headings: Sequence[str],
    row: Callable[[Item], Sequence[object]],
) -> None:
    show(page, output, lambda page: table(headings, map(row, page.items)))
    if output is Format.TEXT and len(page.items) < page.total:
        warn(f"{len(page.items):,} of {page.total:,} shown; --count 0 lists all")
