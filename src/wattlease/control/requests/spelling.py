"""Gives the names in a request the spellings that the log has. See `wattlease.model.names`."""

from collections.abc import Container, Iterable
from typing import TypeVar, cast

from msgspec import Struct
from msgspec.structs import asdict, replace

from wattlease.ledger.state import Ledger
from wattlease.model import api
from wattlease.model.api import ProblemError
from wattlease.model.names import Spellings, stored_id
from wattlease.model.site import Site
from wattlease.model.tree import Where

_NAMES = ("id", "hall", "rack", "scope", "workload")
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
    """`new`, with the spellings of `old` for its scopes. The same object if it has them."""
    halls, racks = (_changes(old.column(key), new.column(key)) for key in ("hall", "rack"))
    halls |= _changes((x.name for x in old.scopes), (x.name for x in new.scopes if not x.hall))
    if not (halls or racks):
        return new
    servers = (
        replace(x, hall=halls.get(x.hall, x.hall), rack=racks.get(x.rack, x.rack))
        for x in new.servers
    )
    scopes = (
        replace(
            x,
            name=(racks if x.hall else halls).get(x.name, x.name),
            fed_by=tuple(halls.get(name, name) for name in x.fed_by),
            hall=x.hall and halls.get(x.hall, x.hall),
        )
        for x in new.scopes
    )
    return replace(new, servers=tuple(servers), scopes=tuple(scopes))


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
    if name := changes.get("scope", getattr(request, "scope", None)):
        hall = changes.get("hall", getattr(request, "hall", None))
        changes |= _where(cast(str, name), cast(str | None, hall), site)._asdict()
        try:  # A new request, so that its own rules are checked.
            return type(request)(**asdict(request) | changes)
        except ValueError as error:
            raise ProblemError("invalid", str(error)) from error
    return replace(request, **changes) if changes else request


def _where(name: str, hall: str | None, site: Site) -> Where:
    """A hall or a rack that is named as a scope is logged as that hall or rack."""
    if hall is None and name in site.halls:
        return Where(name)
    if hall is None and Where(scope=name) in site.tree.declared:
        return Where(scope=name)
    halls = [x for x, rack in site.tree.racks if rack == name and hall in (None, x)]
    if len(halls) > 1:
        raise ProblemError("invalid", f"several halls have a rack {name!r}: name the hall too")
    return Where(halls[0], name) if halls else Where(hall, name) if hall else Where(scope=name)


def _in_site(key: str, site: Site) -> Spellings:
    if key == "workload":
        return Spellings(site.workload_named)
    if key == "scope":
        return Spellings([*site.halls, *(x.name for x in site.scopes), *site.column("rack")])
    return Spellings(site.halls if key == "hall" else site.column(key))
