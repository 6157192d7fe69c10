"""A fleet controller's connections to its sites' APIs."""

import asyncio
import ssl
from collections.abc import Callable, Coroutine, Mapping
from dataclasses import dataclass

from wattlease.api.errors import ApiError
from wattlease.client.asynchronous import AsyncClient
from wattlease.client.link import HttpLink, Trust
from wattlease.model.api import JoinSite, Outcome, Problem, ProblemCode, ShareRequest
from wattlease.security.profile import CURVE
from wattlease.system import addresses
from wattlease.system.service import start_task

CALL_S = 4.0
HEDGE_S = 0.4
"""A far site that is well answers sooner. Asking all sites twice would swamp the fleet's leader."""
WARM_EVERY_S = 5.0
"""Followers keep their connections open too, since a handshake would cost two round trips."""

_MEANINGS: dict[str, ProblemCode] = {
    "unavailable": "unavailable",
    "rate_limited": "unavailable",
    "unauthorized": "unauthorized",
    "forbidden": "unauthorized",
    "conflict": "conflict",
}
"""The fleet tells a site that is only busy from one that has shut it out."""

OpenSiteLink = Callable[[str, Trust], HttpLink]


def open_site_link(site: str, trust: Trust) -> HttpLink:
    return HttpLink(trust)


@dataclass(frozen=True, repr=False)
class SiteProfile:
    """A client's profile that is kept in the fleet's log, and not in files."""

    joined: JoinSite

    @property
    def controllers(self) -> tuple[str, ...]:
        return self.joined.controllers

    @property
    def server_name(self) -> str | None:
        return self.joined.server_name

    def secret(self) -> str:
        return self.joined.token

    def tls(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        try:
            context.load_verify_locations(cadata=self.joined.authority)
        except (OSError, TypeError, ValueError) as error:
            raise ValueError("authority must be the text of the site's ca.pem") from error
        context.set_ecdh_curve(CURVE)
        return context

    def check(self) -> None:
        self.tls()
        for address in self.controllers:
            addresses.split(address)


class _SiteLine:
    """Shares have connections of their own, which no poll can be using when an event comes."""

    def __init__(self, joined: JoinSite, open_link: OpenSiteLink) -> None:
        self.joined, profile = joined, SiteProfile(joined)
        self.polls, self.shares = (
            AsyncClient(
                profile, timeout_s=CALL_S, link=open_link(joined.name, profile), hedge_s=HEDGE_S
            )
            for _ in range(2)
        )
        self.urgent: list[ShareRequest] = []
        """The urgent requests that are under way."""
        self._tasks: set[asyncio.Task[None]] = set()
        self.start(self._keep_warm())

    def start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := start_task(work))
        task.add_done_callback(self._tasks.discard)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _keep_warm(self) -> None:
        async with self.polls, self.shares:
            await asyncio.gather(self.polls.warm(), self.shares.warm(), self.shares.warm())
            while True:
                await asyncio.sleep(WARM_EVERY_S)
                await self.shares.warm()


class SiteClients:
    def __init__(self, open_link: OpenSiteLink, answered: Callable[[int, Outcome], None]) -> None:
        self._open_link, self._answered = open_link, answered
        self._lines: dict[str, _SiteLine] = {}

    def follow(self, sites: Mapping[str, JoinSite]) -> None:
        for name in [name for name, line in self._lines.items() if line.joined != sites.get(name)]:
            self._lines.pop(name).close()
        for name in sites.keys() - self._lines.keys():
            self._lines[name] = _SiteLine(sites[name], self._open_link)

    def is_open(self, joined: JoinSite) -> bool:
        return joined.name in self._lines and self._lines[joined.name].joined == joined

    def ask(self, number: int, request: ShareRequest, urgent: bool) -> None:
        """A repeat of an urgent request is dropped while the first is still being tried."""
        line = self._lines[request.site]
        if not urgent:
            line.start(self._call(line.polls, number, request))
        elif request not in line.urgent:
            line.urgent.append(request)
            line.start(self._call_urgently(line, number, request))

    async def _call_urgently(self, line: _SiteLine, number: int, request: ShareRequest) -> None:
        try:
            outcome = await _outcome(line.shares, request)
        finally:
            line.urgent.remove(request)
        self._answered(number, outcome)

    async def _call(self, client: AsyncClient, number: int, request: ShareRequest) -> None:
        self._answered(number, await _outcome(client, request))


async def _outcome(client: AsyncClient, request: ShareRequest) -> Outcome:
    try:
        return await client.call(request)
    except ApiError as error:
        return Problem(_MEANINGS.get(error.code, "invalid"), error.message)
