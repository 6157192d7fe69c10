"""What each role may not see. Every answer passes through here."""

import re
from collections.abc import Iterator
from functools import cache
from typing import Any

from msgspec import Struct, inspect
from msgspec.structs import replace

from wattlease.model import views
from wattlease.model.api import EventRequest, Role
from wattlease.model.jobs import JobSpec
from wattlease.model.reserves import ReserveRequest
from wattlease.model.standing import StandingLimitRequest

HIDDEN = "(hidden)"
SHORTEST_SECRET = 8
"""A shorter value, such as `1`, is in a program's path by chance."""
_PATH = re.compile(r"[\w./+-]+")

FOR_THE_GRID = frozenset(
    (
        # What was asked, by whom, and why it was answered so.
        *("id", "accepted_ids", "last_id", "attempt", "event", "reserve", "schedule", "programme"),
        *(
            "submitted_by",
            "changed_by",
            "cancelled_by",
            "eased_by",
            "set_by",
            "reason",
            "limited_by",
            "Risk.why",
            "doing",
        ),
        *("OfferLimit.cause", "OfferLimit.what", "OfferLimit.remedy"),
        # The site's layout, above its servers.
        *(
            "site",
            "hall",
            "rack",
            "scope",
            "within",
            "ScopeView.name",
            "HallView.name",
            "RackView.name",
            "controlled",
            "server_type",
            "simulated",
        ),
        *("leader", "ControllerView.name", "PeerView.name", "StoreRoom.name", "release"),
        *("SensorView.name", "reader", "unreached", "unreleased", "unchecked"),
        *("LateServer.relay", "slow_relays"),
    )
)
"""The only fields of free text that the grid is shown, besides its own requests."""
_ASKED = (EventRequest, ReserveRequest, StandingLimitRequest)


def visible(view: object, role: Role) -> object:
    match view:
        case _ if role in ("operator", "user"):  # A user is shown only its own jobs.
            return view
        case views.Page():
            return replace(view, items=[visible(item, role) for item in view.items])
        case views.JobView():
            return replace(view, spec=_without_secrets(view.spec), cause=view.cause and HIDDEN)
        case views.Preview() if role == "grid":
            view = replace(view, leaving=None, teams=[])
        case views.Trace() if role == "grid":
            view = replace(view, costs=[])
    return _without_text(view) if role == "grid" else view


def _without_text(value: Any) -> Any:
    """Any text may name a job, a server or a person, so it is hidden unless it is known not to."""
    match value:
        case str():
            return value and HIDDEN
        case list() | tuple():
            return type(value)(map(_without_text, value))
        case dict():
            return {key: _without_text(each) for key, each in value.items()}
        case Struct() if names := _fields_to_hide(type(value)):
            return replace(value, **{name: _without_text(getattr(value, name)) for name in names})
    return value


@cache
def _fields_to_hide(kind: type) -> tuple[str, ...]:
    """Those that may hold free text, at any depth."""
    described = inspect.type_info(kind)
    if kind in _ASKED or not isinstance(described, inspect.StructType):
        return ()
    return tuple(
        each.name
        for each in described.fields
        for shown in [FOR_THE_GRID & {each.name, f"{kind.__name__}.{each.name}"}]
        if any(_is_hidden(part, bool(shown)) for part in _parts(each.type))
    )


def _is_hidden(part: inspect.Type, text_is_shown: bool) -> bool:
    if isinstance(part, inspect.StructType):
        return bool(_fields_to_hide(part.cls))
    return isinstance(part, inspect.StrType | inspect.AnyType) and not text_is_shown


def _parts(kind: inspect.Type) -> Iterator[inspect.Type]:
    match kind:
        case inspect.UnionType(types=inner) | inspect.TupleType(item_types=inner):
            for each in inner:
                yield from _parts(each)
        case (
            inspect.CollectionType(item_type=one)
            | inspect.DictType(value_type=one)
            | inspect.Metadata(type=one)
        ):
            yield from _parts(one)
        case _:
            yield kind


def _without_secrets(spec: JobSpec) -> JobSpec:
    if on_exit := spec.on_exit:
        resume, check = _program(on_exit.resume, spec), _program(on_exit.check, spec)
        on_exit = replace(on_exit, resume=resume, check=check)
    env = dict.fromkeys(spec.env, HIDDEN)
    return replace(spec, env=env, command=_program(spec.command, spec), on_exit=on_exit)


def _program(command: tuple[str, ...], spec: JobSpec) -> tuple[str, ...]:
    """No rule can tell which part of an argument is a secret, so none is shown."""
    if not command:
        return ()
    secrets = (value for value in spec.env.values() if len(value) >= SHORTEST_SECRET)
    if not _PATH.fullmatch(command[0]) or any(secret in command[0] for secret in secrets):
        return (HIDDEN,)
    return (command[0], HIDDEN)[: len(command)]
