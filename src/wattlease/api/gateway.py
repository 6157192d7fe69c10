"""Stands between HTTP and the cluster: who is asking, whether they may, and how often."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from functools import partial
from typing import Generic, Protocol, TypeVar

from aiohttp import web

from wattlease.api.calls import StallWatch, call_of
from wattlease.api.connections import Connections
from wattlease.api.errors import ApiError, LaneBusyError
from wattlease.api.limits import MAX_CONNECTIONS, Line, RateLimit
from wattlease.api.routes import ROUTE_OF, Route
from wattlease.model.access import UNKNOWN_TOKEN, Identity
from wattlease.model.api import Caller, Enrol, GetStatus, Outcome, Problem, Request, Role
from wattlease.model.calls import Call
from wattlease.model.lanes import Lane
from wattlease.model.site import Site
from wattlease.model.timeline import EventTimes
from wattlease.replication.access import Access, TokenRecord
from wattlease.security.tokens import API_PREFIX, hashed
from wattlease.system import clock as system_clock

Value = TypeVar("Value")


class HealthPort(Protocol):
    """What one controller knows of itself, without a quorum."""

    @property
    def role(self) -> str: ...
    @property
    def leader(self) -> str | None: ...
    @property
    def term(self) -> int: ...
    @property
    def ready(self) -> bool: ...
    @property
    def commit_index(self) -> int: ...
    @property
    def waiting_for(self) -> tuple[str, ...]: ...
    @property
    def fault(self) -> str | None: ...


class ControllerPort(Protocol):
    """What the API needs of the daemon that serves it."""

    @property
    def name(self) -> str: ...
    @property
    def is_fleet(self) -> bool: ...
    @property
    def site(self) -> Site: ...
    @property
    def authority(self) -> bytes:
        """The certificate of the cluster's authority."""

    @property
    def access(self) -> Access:
        """As far as this controller has applied the log."""

    async def confirmed_tokens(self) -> dict[str, Identity] | Problem: ...
    async def request(
        self, request: Request, actor: str, role: Role, token: str, call: Call | None
    ) -> Outcome: ...
    async def enrol(self, request: Enrol) -> Outcome: ...
    def health(self) -> HealthPort: ...
    def calendar_s(self) -> float:
        """The cluster's time, in seconds since 1970."""

    def event_times(self) -> EventTimes | None:
        """As far as this controller has applied the log. A fleet's events are not timed."""

    def counts(self) -> Mapping[str, int]:
        """How often the transport has dropped something, by cause."""


class SharedRead(Generic[Value]):
    """One read for all who asked during the last. Who asks later must not share it."""

    def __init__(self, read: Callable[[], Awaitable[Value]]) -> None:
        self._read = read
        self._reading = asyncio.Lock()
        self._next: asyncio.Task[Value] | None = None

    async def get(self) -> Value:
        self._next = self._next or asyncio.create_task(self._read_in_turn())
        return await asyncio.shield(self._next)

    async def _read_in_turn(self) -> Value:
        async with self._reading:
            self._next = None
            return await self._read()


class Gateway:
    """This controller's own list of tokens may be old, so it only picks a request's line.

    The leader checks the token again, and nothing is shown that it has not confirmed.
    """

    def __init__(
        self,
        controller: ControllerPort,
        limits: Mapping[Lane, RateLimit],
        clock: Callable[[], float],
    ) -> None:
        self._controller = controller
        self._limits = limits
        self._clock = clock
        self.connections = Connections()
        self.stalls = StallWatch(system_clock.now)
        self._lines: dict[tuple[str, Lane], Line] = {}
        self._tokens = SharedRead(controller.confirmed_tokens)
        self._statuses: dict[Caller, SharedRead[Outcome]] = {}

    async def caller(self, http: web.Request, *, confirm: bool = False) -> Caller:
        """With `confirm`, for an answer that this controller makes by itself."""
        secret = bearer(http)
        if not secret.startswith(API_PREFIX):
            raise ApiError("unauthorized", UNKNOWN_TOKEN)
        sha256, access = hashed(secret), self._controller.access
        if sha256 in access.revoked:
            raise ApiError("unauthorized", UNKNOWN_TOKEN)
        known: TokenRecord | Identity | None = access.tokens.get(sha256)
        if known is None or confirm:
            known = await self._confirmed(sha256)
            http[CONFIRMED] = True
        http[CALLER] = caller = Caller(known.name, known.role, sha256)
        self.connections.claim(http.protocol, caller.name)
        return caller

    async def ask(self, http: web.Request, request: Request) -> bytes:
        """The answering view as JSON, for a handler that builds its own request."""
        async with self.admit(http, ROUTE_OF[type(request)]) as caller:
            return await self.forward(request, caller)

    @asynccontextmanager
    async def admit(self, http: web.Request, route: Route) -> AsyncIterator[Caller]:
        caller = await self.caller(http)
        if caller.role not in route.roles:
            needed = " or ".join(route.roles)
            raise ApiError("forbidden", f"this needs the role {needed}; yours is {caller.role}")
        if route.lane != "event" and not self.connections.is_kept(http.protocol):
            raise ApiError("rate_limited", f"this controller has {MAX_CONNECTIONS} connections")
        key = (caller.name, route.lane)
        if key not in self._lines:
            self._lines[key] = Line(route.lane, self._limits[route.lane], self._clock)
        async with self._lines[key].place():
            yield caller
            http[CONFIRMED] = True

    def calling(
        self, caller: Caller, request: Request, http: web.Request, read_at: float
    ) -> Caller:
        """For a change. The time is read first, so that no later stall extends its life."""
        call = call_of(request, caller.token, http.headers, self._controller.calendar_s())
        self.stalls.check(read_at)
        return caller._replace(call=call)

    async def forward(self, request: Request, caller: Caller) -> bytes:
        name, role, token, call, _ = caller
        ask = partial(self._controller.request, request, name, role, token, call)
        if not isinstance(request, GetStatus):
            return answered(await ask())
        if caller not in self._statuses:
            self._statuses[caller] = SharedRead(ask)
        return answered(await self._statuses[caller].get())

    async def _confirmed(self, sha256: str) -> Identity:
        if identity := answered(await self._tokens.get()).get(sha256):
            return identity
        raise ApiError("unauthorized", UNKNOWN_TOKEN)


def bearer(http: web.Request) -> str:
    scheme, _, secret = http.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise ApiError("unauthorized", "send a token, as `Authorization: Bearer TOKEN`")
    return secret.strip()


def answered(outcome: Value | Problem) -> Value:
    if isinstance(outcome, Problem):
        raise (LaneBusyError if outcome.busy else ApiError)(outcome.code, outcome.message)
    return outcome


GATEWAY = web.AppKey("gateway", Gateway)
CALLER = web.RequestKey("caller", Caller)
CONFIRMED = web.RequestKey("confirmed", bool)
"""The leader has found the token good since this request arrived."""
