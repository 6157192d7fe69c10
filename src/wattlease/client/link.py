"""One request to one controller, over kept-alive connections."""

import asyncio
import math
import ssl
import time
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, NamedTuple, Protocol
from urllib.parse import quote, urlencode

import aiohttp
import msgspec
from msgspec import structs
from yarl import URL

from wattlease.api.errors import ApiError, Error
from wattlease.api.routes import (
    CALL_HEADER,
    EXPIRES_HEADER,
    LEADER_HEADER,
    TIME_HEADER,
    WAITED_HEADER,
    Route,
)
from wattlease.model.api import Request

KEEP_ALIVE_S = 600.0
ENDLESS = ("time_limit_s", "left_s")
"""In these fields null means that there is no end, so it can stand for infinity."""


class Message(NamedTuple):
    method: str
    target: str
    body: bytes | None = None
    call: str = ""
    """The id of a change, which all its copies share."""
    until: float = 0.0
    """When a change is given up, by the event loop's clock."""
    since: float = math.inf
    """When it was first tried."""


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
            body = rest[route.body_field] if route.body_field else _given(request, rest)
            _check_numbers(msgspec.to_builtins(body))
            return Message(route.method, path, msgspec.json.encode(body))
        given = {name: x for name, x in rest.items() if x is not None and x is not False}
        query = urlencode({name: _text(value) for name, value in given.items()})
    except UnicodeError as error:
        raise ApiError("invalid", "the request holds text that is not valid Unicode") from error
    return Message(route.method, f"{path}?{query}" if query else path)


def _check_numbers(value: object, name: str = "") -> None:
    """JSON has no infinity and no NaN. They would be sent as null, which means "not given"."""
    if isinstance(value, dict):
        for key, each in value.items():
            _check_numbers(each, key)
    elif isinstance(value, list | tuple):
        for each in value:
            _check_numbers(each, name)
    elif isinstance(value, float):
        endless = value == math.inf and name in ENDLESS
        if not (math.isfinite(value) or endless):
            raise ApiError("invalid", f"{name} must be a finite number, not {value}")


def _given(request: Request, fields: dict[str, Any]) -> dict[str, Any]:
    """Without those at their defaults."""
    defaults = {each.name: each.default for each in structs.fields(request)}
    return {name: value for name, value in fields.items() if value != defaults[name]}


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


class Destination(Trust, Protocol):
    @property
    def controllers(self) -> tuple[str, ...]: ...


class HttpLink:
    def __init__(self, profile: Trust) -> None:
        self._server_name = profile.server_name
        self._headers = {"Content-Type": "application/json"}
        if secret := profile.secret():
            self._headers["Authorization"] = f"Bearer {secret}"
        self._trust, self._tls = profile, profile.tls()
        self._session: aiohttp.ClientSession | None = None
        self.ahead_s = 0.0
        """How far the cluster's calendar is ahead of this machine's, by the last answer."""

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None

    async def send(self, address: str, message: Message) -> HttpAnswer:
        try:
            async with self._open().request(
                message.method,
                URL(f"https://{address}{message.target}", encoded=True),
                data=message.body,
                headers=self._call_headers(message),
                ssl=self._tls,
                server_hostname=self._server_name,
                allow_redirects=False,
            ) as response:
                body = await response.read()
        except aiohttp.ClientConnectorCertificateError as error:
            with suppress(ValueError):  # After a rotation, the next try has the new ca.pem.
                self._tls = self._trust.tls()
            reason = f"its certificate is not trusted: {error.certificate_error}"
            return HttpAnswer(NotConnectedError("unavailable", reason), None)
        except aiohttp.ClientConnectorError as error:
            reason = f"cannot connect ({type(error.os_error).__name__})"
            return HttpAnswer(NotConnectedError("unavailable", reason), None)
        except (aiohttp.ClientError, OSError) as error:
            return HttpAnswer(ApiError("unavailable", f"the connection broke: {error}"), None)
        if cluster_s := response.headers.get(TIME_HEADER):
            self.ahead_s = float(cluster_s) - time.time()
        outcome = body if response.status == 200 else _error(response.status, body)
        return HttpAnswer(outcome, response.headers.get(LEADER_HEADER))

    def _call_headers(self, message: Message) -> dict[str, str]:
        if not message.call:
            return {}
        now = asyncio.get_running_loop().time()
        return {
            CALL_HEADER: message.call,
            EXPIRES_HEADER: f"{time.time() + self.ahead_s + message.until - now:.3f}",
            WAITED_HEADER: f"{max(now - message.since, 0.0):.3f}",
        }

    def _open(self) -> aiohttp.ClientSession:
        # A session binds to the running loop, so the constructor cannot make it.
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEP_ALIVE_S),
                headers=self._headers,
                timeout=aiohttp.ClientTimeout(total=None),
                cookie_jar=aiohttp.DummyCookieJar(),
            )
        return self._session


def _error(status: int, body: bytes) -> ApiError:
    try:
        error = msgspec.json.decode(body, type=Error)
    except ValueError:
        # Not the controller's own words: a proxy's, or the HTTP parser's.
        text = f"HTTP {status}: {body[:200].decode(errors='replace')}"
        return ApiError("unavailable" if status >= 500 else "invalid", text)
    return ApiError(error.code, error.message)
