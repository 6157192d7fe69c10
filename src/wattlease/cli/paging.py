"""Lists that the API gives out a page at a time."""

from collections.abc import Callable, Hashable, Sequence
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from wattlease.cli.terminal import Format, show, table, warn

if TYPE_CHECKING:
    from wattlease.model.views import Page

Item = TypeVar("Item")

COUNT = 50
CountOption = Annotated[int, typer.Option("--count", min=0, help="How many to list; 0 for all.")]


def collect(
    fetch: "Callable[..., Page[Item]]", key: Callable[[Item], Hashable], count: int
) -> "Page[Item]":
    from wattlease.client import paging  # Loaded late, so that `--help` is quick.

    return paging.collect(fetch, key, count)


def show_page(
    page: "Page[Item]",
    output: Format,
    headings: Sequence[str],
    row: Callable[[Item], Sequence[object]],
) -> None:
    show(page, output, lambda page: table(headings, map(row, page.items)))
    if output is Format.TEXT and len(page.items) < page.total:
        warn(f"{len(page.items):,} of {page.total:,} shown; --count 0 lists all")
