"""Reads a list that changes while its pages are being read."""

from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

from wattlease.model.api import MAX_PAGE
from wattlease.model.views import Page

OVERLAP = MAX_PAGE // 10

Item = TypeVar("Item")


class PagedList(Generic[Item]):
    """Of the first `count` items, or all. One that is listed throughout is given, and only once.

    Items that come or go move the rest, so a page counts only if it overlaps what has been read.
    """

    def __init__(self, key: Callable[[Item], Hashable], count: int = 0) -> None:
        self._key, self._count = key, count
        self._items: dict[Hashable, Item] = {}
        self.offset = 0
        """Of the page to fetch next."""
        self.whole: Page[Item] | None = None

    def take(self, page: Page[Item]) -> None:
        found = {self._key(item): item for item in page.items}
        if self.offset and self._items.keys().isdisjoint(found):
            self.offset = max(self.offset - MAX_PAGE + OVERLAP, 0)
            return
        self._items |= found
        self.offset += len(page.items)
        if self.offset >= page.total or 0 < self._count <= len(self._items):
            self.whole = Page(list(self._items.values())[: self._count or None], page.total)
        else:
            self.offset -= min(OVERLAP, len(page.items) - 1, max(len(page.items) // 10, 1))


def collect(
    fetch: Callable[..., Page[Item]], key: Callable[[Item], Hashable], count: int = 0
) -> Page[Item]:
    """A whole `PagedList`. `fetch` takes `offset` and `limit`."""
    reading = PagedList(key, count)
    while reading.whole is None:
        reading.take(fetch(offset=reading.offset, limit=min(MAX_PAGE, count or MAX_PAGE)))
    return reading.whole
