"""Gives the names in a request the spellings that the log has. See `wattlease.model.names`."""

from collections.abc import Container, Iterable
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from wattlease.ledger.state import Ledger
from wattlease.model import api
from wattlease.model.names import Spellings, stored_id
from wattlease.model.site import Site

_NAMES = ("id", "hall", "rack", "workload")
_PARTS = ("event", "reserve", "standing", "schedule", "spec")
_OF_EVENTS = (api.SubmitEvent, api.PreviewEvent, api.AmendEvent, api.CancelEvent)
_OF_RESERVES = (api.BookReserve, api.PreviewReserve, api.CallReserve, api.CancelReserve)

Named = TypeVar("Named", bound=Struct)


def as_stored(request: api.Request, site: Site, ledger: Ledger) -> api.Request:
    state = ledger.state
    ids: Container[str] = ledger.job_named
    if isinstance(request, (*_OF_EVENTS, api.GetEvent, api.GetTrace, api.GetSeconds)):
        ids = state.events
    elif isinstance(request, (*_OF_RESERVES, api.GetReserve)):
        ids = state.reserves
    elif isinstance(request, api.StandingRequest):
        ids = state.standing_limits
    elif isinstance(request, api.AboutSchedules):
        ids = state.schedules
    elif isinstance(request, api.GetTeam | api.SetTeam | api.ResetTeam):
        request = replace(request, name=stored_id(request.name, state.teams))
    elif isinstance(request, api.SubmitJob | api.AmendJob) and request.team:
        request = replace(request, team=stored_id(request.team, state.teams))
    elif isinstance(request, api.SetControl):
        promises = {*state.events, *state.reserves, *state.standing_limits}
        request = replace(request, breaking=tuple(stored_id(x, promises) for x in request.breaking))
    return _respelled(request, site, ids)


def placed_as_in(old: Site, new: Site) -> Site:
    """`new`, with the spellings of `old` for halls and racks. The same object if it has them."""
    halls, racks = (_changes(old.column(key), new.column(key)) for key in ("hall", "rack"))
    if not (halls or racks):
        return new
    servers = (
        replace(x, hall=halls.get(x.hall, x.hall), rack=racks.get(x.rack, x.rack))
        for x in new.servers
    )
    return replace(new, servers=tuple(servers))


def _changes(old: Iterable[str], new: Iterable[str]) -> dict[str, str]:
    spelled = Spellings(old)
    return {name: spelled(name) for name in dict.fromkeys(new) if spelled(name) != name}


def _respelled(request: Named, site: Site, ids: Container[str]) -> Named:
    changes: dict[str, object] = {}
    for key in request.__struct_fields__:
        value = getattr(request, key)
        if key in _PARTS and (part := _respelled(value, site, ids)) is not value:
            changes[key] = part
        elif key in _NAMES and value and not value.isascii():
            changes[key] = stored_id(value, ids) if key == "id" else _in_site(key, site)(value)
    return replace(request, **changes) if changes else request


def _in_site(key: str, site: Site) -> Spellings:
    if key == "workload":
        return Spellings(site.workload_named)
    return Spellings(site.halls if key == "hall" else site.column(key))
