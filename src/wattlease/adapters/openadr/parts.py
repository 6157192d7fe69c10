"""Each window of a grid's event is one of our events, a part, whose id says which it is.

The log is the adapter's only lasting memory. In `openadr/EVENT/MODIFICATION/3of5`, the
modification is the one that made the part, and 5 is the last interval that got one then.
An amendment names its modification in its attempt: `openadr/MODIFICATION/RANDOM`.
One attempt of a delayed event ends in `+SECONDS`.
"""

import math
import re
import secrets
from collections.abc import Container, Iterable
from datetime import datetime, timedelta
from hashlib import sha256
from itertools import chain, count
from operator import attrgetter
from typing import NamedTuple
from urllib.parse import quote, unquote

from wattlease.client.asynchronous import AsyncClient
from wattlease.client.paging import PagedList
from wattlease.model.api import MAX_PAGE
from wattlease.model.views import LIVE_STATES, EventView, TermsView

PREFIX = "openadr/"

_LONGEST_NAME = 150
_DIGEST = re.compile("#[0-9a-f]{64}")
_PART = re.compile(rf"({PREFIX}[^/]*/)([0-9]+)/([0-9]+)of([0-9]+)(?:\.[0-9]+)?")
_ATTEMPT = re.compile(rf"{PREFIX}([0-9]+)/.+")


class PartLabel(NamedTuple):
    stem: str
    modification: int
    last: bool


def stem(event_id: str) -> str:
    name = event_id if _DIGEST.fullmatch(event_id) else quote(event_id, safe=":")
    if len(name) > _LONGEST_NAME:
        name = f"#{sha256(event_id.encode()).hexdigest()}"
    return f"{PREFIX}{name}/"


def event_id(stem: str) -> str:
    """The grid's own, or the digest that stands for a long one."""
    return unquote(stem.removeprefix(PREFIX).removesuffix("/"))


def label(part: EventView) -> PartLabel:
    found = _PART.fullmatch(part.id)
    if found is None:
        raise ValueError(f"{part.id} is not a part")
    return PartLabel(found[1], int(found[2]), found[3] == found[4])


def attempt(modification: int, delay: timedelta | None = None) -> str:
    noted = f"+{math.ceil(delay.total_seconds())}" if delay else ""
    return f"{PREFIX}{modification}/{secrets.token_urlsafe(16)}{noted}"


def delay(logged: Iterable[EventView]) -> timedelta:
    """The event's random delay, if an amendment of these parts has noted one."""
    noted = (
        terms.attempt.partition("+")[2]
        for part in logged
        for terms in part.terms
        if made_for(terms) is not None
    )
    return timedelta(seconds=max(map(int, filter(str.isdecimal, noted)), default=0))


def made_for(terms: TermsView) -> int | None:
    """The modification for which the adapter made this amendment, if it did."""
    found = _ATTEMPT.fullmatch(terms.attempt)
    return int(found[1]) if found else None


def plain_id(id: str) -> str:
    return re.sub(r"\.[0-9]+$", "", id)


def unused_id(plain: str, taken: Container[str]) -> str:
    """An interval can need several parts, as when it resumes. The second ends in `.2`."""
    ids = chain([plain], (f"{plain}.{number}" for number in count(2)))
    return next(id for id in ids if id not in taken)


async def read(client: AsyncClient, prefix: str) -> list[EventView]:
    """Newest first."""
    reading = PagedList[EventView](attrgetter("id"))
    while reading.whole is None:
        reading.take(await client.events(prefix=prefix, offset=reading.offset, limit=MAX_PAGE))
    return [part for part in reading.whole.items if _PART.fullmatch(part.id)]


async def read_whole(client: AsyncClient, prefix: str) -> list[EventView]:
    """With every set of terms of those that can still be changed, which a list leaves out."""
    return [
        await client.event(part.id) if part.abridged and part.state in LIVE_STATES else part
        for part in await read(client, prefix)
    ]


def live(parts: Iterable[EventView], now: datetime) -> list[EventView]:
    """By our own calendar, as the windows are."""
    return [part for part in parts if part.state not in ("refused", "cancelled") and part.end > now]
