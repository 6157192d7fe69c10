"""Brings the log into line with one of the grid's events.

It keeps no state and starts from what the log holds, so it may be cut off anywhere and run again.
"""

from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.dispatch import Dispatch, Terms
from wattlease.api.client import ApiError, AsyncClient
from wattlease.model.api import MAX_PAGE
from wattlease.model.views import EventView

_LIVE = ("booked", "shedding", "holding")

Versions = dict[int, list[EventView]]
"""An event's parts, by modification number."""


class Decision(NamedTuple):
    opt_in: bool
    reason: str


async def settle(client: AsyncClient, dispatch: Dispatch, now: datetime) -> Decision:
    """Raises `ApiError` if the matter is still open."""
    versions = await _read(client, parts.stem(dispatch.id))
    if dispatch.modification < max(versions, default=0):
        return Decision(False, "the log holds a later version")
    if dispatch.over:
        await _cancel(client, (part for version in versions.values() for part in version))
        return Decision(True, dispatch.status)
    obstacle = await _promise(client, dispatch, versions[dispatch.modification])
    if obstacle is None:
        standing = dispatch.modification
    else:
        standing = max((number for number in versions if _whole(versions[number])), default=-1)
    await _cancel(client, _replaced(versions, standing, now))
    return Decision(obstacle is None, obstacle or "committed")


async def cancel_absent(client: AsyncClient, event_ids: Iterable[str]) -> None:
    """Cancel the parts of every event but these."""
    stems = set(map(parts.stem, event_ids))
    labelled = ((part, parts.label(part.id)) for part in (await client.status()).events)
    await _cancel(client, (part for part, label in labelled if label and label.stem not in stems))


async def _read(client: AsyncClient, stem: str) -> Versions:
    found: dict[str, EventView] = {}
    while True:
        page = await client.events(prefix=stem, offset=len(found), limit=MAX_PAGE)
        found.update((part.id, part) for part in page.items)
        if len(page.items) < MAX_PAGE:
            break
    versions: Versions = defaultdict(list)
    for part in found.values():
        if label := parts.label(part.id):
            versions[label.modification].append(part)
    return versions


async def _promise(client: AsyncClient, dispatch: Dispatch, version: list[EventView]) -> str | None:
    """Add the missing parts to `version`, in order. Returns what stopped that, if anything."""
    if _whole(version):
        return None
    if not isinstance(dispatch.terms, Terms):
        return dispatch.terms
    logged = {part.id for part in version}
    for request in parts.requests(dispatch.id, dispatch.modification, dispatch.terms):
        if request.id in logged or _obstacle(version):
            continue
        try:
            version.append(await client.submit_event(request))
        except ApiError as error:
            if error.code not in ("invalid", "not_found", "over_limit"):
                raise
            return error.message
    return _obstacle(version)


def _obstacle(version: list[EventView]) -> str | None:
    for part in version:
        if part.result == "refused":
            return f"a drop of {part.feasible_mw or 0:.3f} MW is feasible: {part.reason}"
    for part in version:
        if part.state == "cancelled":
            return f"{part.id} was cancelled by {part.cancelled_by}"
    return None


def _whole(version: list[EventView]) -> bool:
    """Parts go in in order, so with the last one in they all are."""
    labels = (parts.label(part.id) for part in version)
    return any(label and label.last for label in labels) and _obstacle(version) is None


def _replaced(versions: Versions, standing: int, now: datetime) -> list[EventView]:
    """While the standing version ramps, its forerunner holds on, or power could rise between."""
    first = min(versions.get(standing, ()), key=lambda part: part.due, default=None)
    ramping_until = first.due if first and first.start - parts.AT_ONCE <= now < first.due else None
    return [
        part
        for number, version in versions.items()
        for part in version
        if number > standing
        or (number < standing and (ramping_until is None or part.due >= ramping_until))
    ]


async def _cancel(client: AsyncClient, unwanted: Iterable[EventView]) -> None:
    for part in unwanted:
        if part.state in _LIVE:
            await client.cancel_event(part.id)
