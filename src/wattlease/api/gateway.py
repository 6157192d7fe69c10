"""Stands between HTTP and the cluster: who is asking, whether they may, and how often."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Protocol

from aiohttp import web

from wattlease.api.connections import Connections
from wattlease.api.errors import ApiError
from wattlease.api.limits import MAX_CONNECTIONS, Line, RateLimit
from wattlease.api.routes import ROUTE_OF, Route
from wattlease.model.api import GetStatus, Outcome, Problem, Request, Role
from wattlease.model.lanes import Lane
from wattlease.model.site import Site
from wattlease.security.tokens import Identity, Tokens

LEAST_ROLE: Role = "grid"
"""For an answer that several callers share."""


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
    def fault(self) -> str | None: ...


class ControllerPort(Protocol):
    """What the API needs of the daemon that serves it."""

    @property
    def name(self) -> str: ...
    @property
    def site(self) -> Site: ...
    @property
    def tokens(self) -> Tokens: ...
    async def request(self, request: Request, actor: str, role: Role) -> Outcome: ...
    def health(self) -> HealthPort: ...
    def counts(self) -> Mapping[str, int]:
        """How often the transport has dropped something, by cause."""


class Gateway:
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
        self._lines: dict[tuple[str, Lane], Line] = {}
        self._reading_status = asyncio.Lock()
        self._next_status: asyncio.Task[Outcome] | None = None

    def caller(self, http: web.Request) -> Identity:
        scheme, _, secret = http.headers.get("Authorization", "").partition(" ")
        if scheme.lower() != "bearer":
            raise ApiError("unauthorized", "send a token, as `Authorization: Bearer TOKEN`")
        caller = self._controller.tokens.identify(secret.strip())
        if caller is None:
            raise ApiError("unauthorized", "this cluster does not know that token")
        http[CALLER] = caller
        self.connections.claim(http.protocol, caller.name)
        return caller

    async def ask(self, http: web.Request, request: Request) -> bytes:
        """The answering view as JSON, for a handler that builds its own request."""
        async with self.admit(http, ROUTE_OF[type(request)]) as caller:
            return await self.forward(request, caller)

    @asynccontextmanager
    async def admit(self, http: web.Request, route: Route) -> AsyncIterator[Identity]:
        caller = self.caller(http)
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

    async def forward(self, request: Request, caller: Identity) -> bytes:
        if isinstance(request, GetStatus):
            self._next_status = self._next_status or asyncio.create_task(self._read_status(caller))
            outcome = await asyncio.shield(self._next_status)
        else:
            outcome = await self._controller.request(request, caller.name, caller.role)
        if isinstance(outcome, Problem):
            raise ApiError(outcome.code, outcome.message)
        return outcome

    async def _read_status(self, caller: Identity) -> Outcome:
        """One read for all who asked during the last. Who asks later must not share it."""
        async with self._reading_status:
            self._next_status = None
            return await self._controller.request(GetStatus(), caller.name, LEAST_ROLE)


GATEWAY = web.AppKey("gateway", Gateway)
CALLER = web.RequestKey("caller", Identity)
