"""Turns the parts of an HTTP request into a checked `Request`."""

import asyncio
import json
from collections.abc import Iterable, Mapping
from functools import cache
from typing import Annotated, Any, Literal, TypeVar, get_args

import msgspec
from aiohttp import web
from msgspec import Meta, Struct, structs

from wattlease.api.errors import ApiError
from wattlease.api.limits import BODY_TIMEOUT_S
from wattlease.api.routes import Route
from wattlease.model import api
from wattlease.model.bounds import in_words
from wattlease.model.jobs import MAX_GANG, Name, default_pause
from wattlease.model.views import JobState, ServerState

MAX_MESSAGE = 300
YEARS = range(2000, 3000)
"""Keeps every sum of an event's times inside the calendar."""

Value = TypeVar("Value")

_BOUNDED: dict[str, Any] = {
    "id": Name,
    "name": Name,
    "hall": Name | None,
    "prefix": Annotated[str, Meta(max_length=200)],
    "offset": Annotated[int, Meta(ge=0, le=10**9)],
    "rank": Annotated[int, Meta(ge=0, lt=MAX_GANG)],
    "seconds": Annotated[int, Meta(ge=1, le=900)],
}
"""Bounds for fields that the cluster's own messages leave open."""
_HASH = "Expected 64 hexadecimal digits in lower case"
_PATTERNS: dict[tuple[type, str], str] = {
    (api.CreateToken, "`$.name`"): "Expected up to 63 letters, digits and _.@-",
    (api.CreateToken, "`$.sha256`"): _HASH,
    (api.CreateEnrolment, "`$.sha256`"): _HASH,
}
_STATES: dict[type, Any] = {
    api.ListJobs: JobState | Literal["stranded"] | None,
    api.ListNodes: ServerState | None,
}


@cache
def path_type(route: Route) -> type[Struct]:
    return _part(route, "Path", route.path_fields)


@cache
def rest_type(route: Route) -> type[Struct]:
    """What the body holds, or for a route without one the query."""
    fields = {field.name: field for field in structs.fields(route.request)}
    if route.body_field is not None:
        whole: type[Struct] = fields[route.body_field].type
        return whole
    return _part(route, "Body", fields.keys() - route.path_fields)


def _part(route: Route, suffix: str, names: Iterable[str]) -> type[Struct]:
    wanted, bounded = set(names), _BOUNDED | {"state": _STATES.get(route.request)}
    if route.request is api.CreateToken:
        del bounded["name"]  # Its own bounds are narrower.
    fields = [
        (field.name, bounded.get(field.name, field.type), msgspec.field(default=field.default))
        for field in structs.fields(route.request)
        if field.name in wanted
    ]
    return msgspec.defstruct(route.request.__name__ + suffix, fields, forbid_unknown_fields=True)


def parse(
    route: Route, path: Mapping[str, str], query: Iterable[tuple[str, str]], body: bytes
) -> api.Request:
    try:
        fields = structs.asdict(_from_text(path.items(), path_type(route)))
        rest = _rest(route, list(query), body)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ApiError("invalid", _explain(error, route)) from error
    _check_times(rest)
    fields |= {route.body_field: rest} if route.body_field else structs.asdict(rest)
    try:
        return route.request(**fields)
    except ValueError as error:
        raise ApiError("invalid", str(error)) from error


def _check_times(fields: Struct) -> None:
    """A request goes to the leader with its times in UTC, where one may be past the year 9999."""
    try:
        msgspec.msgpack.encode(fields)
    except OverflowError:
        raise ApiError("invalid", "a time or a number in this request is out of range") from None


def _rest(route: Route, query: list[tuple[str, str]], body: bytes) -> Struct:
    if not route.has_body:
        return _from_text(query, rest_type(route))
    if query:
        raise ApiError("invalid", "this request takes its fields in a JSON body, not in the query")
    rest = msgspec.json.decode(body or b"{}", type=rest_type(route))
    if route.lane in ("event", "preview"):
        _check_terms(rest, body or b"{}")
    return _with_default_pause(rest, body) if route.request is api.SubmitJob else rest


def _with_default_pause(job: Any, body: bytes) -> Any:
    """The clients of release 0.2 leave out a `never`, and always send `servers`, even if empty."""
    given = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    if "servers" in given or "pause" in msgspec.json.decode(given["spec"]):
        return job
    spec = structs.replace(job.spec, pause=default_pause(job.spec.full_speed))
    return structs.replace(job, spec=spec)


def _check_terms(terms: Struct, body: bytes) -> None:
    # msgspec lets the last of two equal keys win, and a promise must not rest on such a guess.
    json.loads(body, object_pairs_hook=_without_repeats)
    start = getattr(terms, "start", None)
    if start is not None and start.year not in YEARS:
        raise ApiError("invalid", f"`start` must lie in the years {YEARS[0]} to {YEARS[-1]}")


def _without_repeats(pairs: Iterable[tuple[str, Value]]) -> dict[str, Value]:
    values: dict[str, Value] = {}
    for key, value in pairs:
        if key in values:
            raise ApiError("invalid", f"`{key[:MAX_MESSAGE]}` is given twice")
        values[key] = value
    return values


def _from_text(pairs: Iterable[tuple[str, str]], kind: type[Struct]) -> Struct:
    # Encoding refuses the lone surrogates that stand for a URL's bytes that are not UTF-8.
    values = _without_repeats(
        (key.encode().decode(), value.encode().decode()) for key, value in pairs
    )
    return msgspec.convert(values, kind, strict=False)


def _explain(error: Exception, route: Route) -> str:
    if isinstance(error, UnicodeError):
        return "the request is not valid UTF-8"
    if sentence := in_words(error):
        return sentence[:MAX_MESSAGE]
    what, at, where = str(error).partition(" - at ")
    if what.startswith("Expected `str` matching regex"):
        what = _PATTERNS.get((route.request, where), "Expected text without control characters")
    if where == "`$.state`" and route.request in _STATES:
        states = ", ".join(_choices(_STATES[route.request]))
        return f"{what[:MAX_MESSAGE]}: `state` is one of {states}"
    return what[:MAX_MESSAGE] + at + where


def _choices(kind: object) -> list[str]:
    """The texts in a union of literals."""
    if isinstance(kind, str):
        return [kind]
    return [choice for part in get_args(kind) for choice in _choices(part)]


async def read_body(http: web.Request, most_bytes: int) -> bytes:
    too_large = f"a body may hold {most_bytes} bytes at most"
    if (http.content_length or 0) > most_bytes:
        raise ApiError("over_limit", too_large)
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return await http.clone(client_max_size=most_bytes).read()
    except web.HTTPRequestEntityTooLarge as error:
        raise ApiError("over_limit", too_large) from error
    except (OSError, web.RequestPayloadError) as error:
        message = f"the body did not arrive whole within {BODY_TIMEOUT_S:g} s"
        raise ApiError("invalid", message) from error
