"""One request to one controller, over kept-alive connections."""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple, Protocol
from urllib.parse import quote, urlencode

import h11
import msgspec
from msgspec import structs

from wattlease.api.errors import ApiError, Error
from wattlease.api.routes import LEADER_HEADER, Route
from wattlease.client.connection import HttpConnection
from wattlease.model.api import Request, SubmitJob

KEEP_ALIVE_S = 600.0


class Message(NamedTuple):
    method: str
    target: str
    body: bytes | None = None


class HttpAnswer(NamedTuple):
    outcome: bytes | ApiError
    leader: str | None


class NotConnectedError(ApiError):
    """The request was certainly not sent."""


def encode(route: Route, request: Request) -> Message:
    fields: Mapping[str, Any] = structs.asdict(request)
    for name in route.path_fields:
        if not fields[name]:
            raise ApiError("invalid", f"the {name} is empty")
    rest = {name: value for name, value in fields.items() if name not in route.path_fields}
    try:
        path = route.path.format_map({name: _segment(fields[name]) for name in route.path_fields})
        if route.has_body:
            body = rest[route.body_field] if route.body_field else rest
            body = _without_default_pause(body) if isinstance(request, SubmitJob) else body
            return Message(route.method, path, msgspec.json.encode(body))
        query = urlencode({name: _text(value) for name, value in rest.items() if value is not None})
    except UnicodeError as error:
        raise ApiError("invalid", "the request holds text that is not valid Unicode") from error
    return Message(route.method, f"{path}?{query}" if query else path)


def _without_default_pause(job: dict[str, Any]) -> dict[str, Any]:
    """During an upgrade it may reach a controller that knows no slices, and has its own default."""
    if job["servers"] or job["spec"].pause != "slice" or job["spec"].full_speed:
        return job
    spec = msgspec.to_builtins(job["spec"])
    del spec["pause"]
    return {"id": job["id"], "spec": spec}


def _segment(text: str) -> str:
    # Dots are escaped so that an id of `..` is not taken for a step up.
    return quote(text, safe="").replace(".", "%2E")


def _text(value: object) -> str:
    return str(value).lower() if isinstance(value, bool) else str(value)


class Trust(Protocol):
    """Whom a link believes, and what it shows them. A `Profile` is one."""

    @property
    def server_name(self) -> str | None: ...
    def secret(self) -> str: ...
    def tls(self) -> ssl.SSLContext: ...


class HttpLink:
    def __init__(self, profile: Trust) -> None:
        self._server_name = profile.server_name
        self._headers = [("Content-Type", "application/json")]
        if secret := profile.secret():
            self._headers.append(("Authorization", f"Bearer {secret}"))
        self._tls = profile.tls()
        self._idle: defaultdict[str, list[HttpConnection]] = defaultdict(list)
        self._open: set[HttpConnection] = set()

    async def close(self) -> None:
        self._idle.clear()
        for connection in list(self._open):
            self._drop(connection)
        await asyncio.sleep(0)  # A transport closes its socket in the loop's next turn.

    async def send(self, address: str, message: Message) -> HttpAnswer:
        try:
            connection = await self._connect(address)
        except ssl.SSLCertVerificationError as error:
            reason = f"its certificate is not trusted: {error}"
            return HttpAnswer(NotConnectedError("unavailable", reason), None)
        except (OSError, ValueError) as error:
            reason = f"cannot connect ({type(error).__name__})"
            return HttpAnswer(NotConnectedError("unavailable", reason), None)
        method, target, body = message
        headers = ("Host", address), *self._headers
        try:
            response, body = await connection.exchange(method, target, headers, body or b"")
        except (OSError, h11.ProtocolError) as error:
            return HttpAnswer(ApiError("unavailable", f"the connection broke: {error}"), None)
        finally:
            if connection.is_reusable(KEEP_ALIVE_S):
                self._idle[address].append(connection)
            else:
                self._drop(connection)
        outcome = body if response.status_code == 200 else _error(response.status_code, body)
        leader = dict(response.headers).get(LEADER_HEADER.lower().encode())
        return HttpAnswer(outcome, leader.decode(errors="replace") if leader else None)

    async def _connect(self, address: str) -> HttpConnection:
        while self._idle[address]:
            if (connection := self._idle[address].pop()).is_reusable(KEEP_ALIVE_S):
                return connection
            self._drop(connection)
        self._open.add(
            connection := await HttpConnection.open(address, self._tls, self._server_name)
        )
        return connection

    def _drop(self, connection: HttpConnection) -> None:
        self._open.discard(connection)
        connection.close()


def _error(status: int, body: bytes) -> ApiError:
    try:
        error = msgspec.json.decode(body, type=Error)
    except ValueError:
        # Not the controller's own words: a proxy's, or the HTTP parser's.
        text = f"HTTP {status}: {body[:200].decode(errors='replace')}"
        return ApiError("unavailable" if status >= 500 else "invalid", text)
    return ApiError(error.code, error.message)
