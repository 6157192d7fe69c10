"""Reads a list that changes while its pages are being read."""

from collections.abc import Callable, Hashable
from typing import TypeVar

from wattlease.model.api import MAX_PAGE
from wattlease.model.views import Page

OVERLAP = MAX_PAGE // 10

Item = TypeVar("Item")


def collect(
    fetch: Callable[..., Page[Item]], key: Callable[[Item], Hashable], count: int = 0
) -> Page[Item]:
    """The first `count` items, or all. One that is listed throughout is given, and only once.

    `fetch` takes `offset` and `limit`. Items that come or go move the rest, so a page counts only
    if it overlaps what has been read.
    """
    items: dict[Hashable, Item] = {}
    offset = 0
    while True:
        page = fetch(offset=offset, limit=min(MAX_PAGE, count or MAX_PAGE))
        found = {key(item): item for item in page.items}
        if offset and items.keys().isdisjoint(found):
            offset = max(offset - MAX_PAGE + OVERLAP, 0)
            continue
        items |= found
        offset += len(page.items)
        if offset >= page.total or 0 < count <= len(items):
            return Page(list(items.values())[: count or None], page.total)
        offset -= min(OVERLAP, len(page.items) - 1)
