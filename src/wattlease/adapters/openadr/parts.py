"""Each interval of a grid's event is one of our events, a part, whose id says which it is.

The ids are the adapter's only memory: `openadr/EVENT/MODIFICATION/3of5`.
"""

import re
from collections.abc import Iterator
from datetime import datetime, timedelta
from hashlib import sha256
from typing import NamedTuple
from urllib.parse import quote

from wattlease.adapters.openadr.dispatch import Step, Terms
from wattlease.model.api import EventRequest

PREFIX = "openadr/"
AT_ONCE = timedelta(seconds=1)
"""An interval that begins this soon after it was issued is meant to begin at once."""

_LONGEST_NAME = 150
_PART = re.compile(rf"({PREFIX}[^/]*/)([0-9]+)/([0-9]+)of([0-9]+)")


class Label(NamedTuple):
    stem: str
    modification: int
    last: bool


def stem(event_id: str) -> str:
    name = quote(event_id, safe=":")
    if len(name) > _LONGEST_NAME:
        name = f"#{sha256(event_id.encode()).hexdigest()}"
    return f"{PREFIX}{name}/"


def label(part_id: str) -> Label | None:
    found = _PART.fullmatch(part_id)
    return None if found is None else Label(found[1], int(found[2]), found[3] == found[4])


def requests(event_id: str, modification: int, terms: Terms) -> Iterator[EventRequest]:
    for step in terms.steps:
        if step.end <= terms.issued:
            continue
        start, due = _ramp(step, terms)
        yield EventRequest(
            id=f"{stem(event_id)}{modification}/{step.number}of{terms.steps[-1].number}",
            deadline_s=(due - start).total_seconds(),
            hold_s=(step.end - due).total_seconds(),
            drop_mw=step.drop_mw,
            limit_mw=step.limit_mw,
            start=start,
            hall=terms.hall,
        )


def _ramp(step: Step, terms: Terms) -> tuple[datetime, datetime]:
    """Counted from the grid's own times, so that time spent on the way counts at admission."""
    if terms.ramp > timedelta(0) and step.begin > terms.issued + AT_ONCE:
        return step.begin - terms.ramp, step.begin
    start = max(step.begin, terms.issued)
    due = start + abs(terms.ramp)
    return start, due if due < step.end else start + (step.end - start) / 2
