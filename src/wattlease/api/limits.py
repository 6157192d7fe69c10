"""Size and rate limits. They protect the event loop that the API shares with the log."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass

from wattlease.api.errors import ApiError, LaneBusyError
from wattlease.model import api
from wattlease.model.lanes import Lane
from wattlease.model.site import Site
from wattlease.model.site_changes import MAX_PACKED_BYTES

MAX_BODY_BYTES = 256 * 1024
OCCUPIED_BYTES = 80
"""For each server in an occupancy report, besides its name: enough for a group of its own."""
BODY_TIMEOUT_S = 10.0
STRANGER_S = 10.0
"""A connection that has shown no known token is closed after one to two of these."""
MAX_CONNECTIONS = 2_000
"""A full garbage collection walks every connection's objects, and stops the loop meanwhile."""
SURE_CONNECTIONS = 100
"""A token may have this many, however many the others have."""
PER_TURN = 4
"""How many of one token's requests in one lane may start, or end, in one turn of the loop."""
LINE_S = 2.0
"""How long a request waits for a place among those in flight. It outlasts an election."""
GUESSES = 10
"""One address may try this many unknown enrolment tokens, and then one in each `GUESS_S`."""
GUESS_S = 1.0
MAX_GUESSERS = 10_000


@dataclass(frozen=True)
class RateLimit:
    """For one token, in one lane, on one controller."""

    per_s: float
    burst: int
    under_way: int
    in_flight: int = 32
    """Of those under way, how many are past the gateway. The others wait, and cost nothing."""


LIMITS: Mapping[Lane, RateLimit] = {
    # No event waits here, since the leader takes the most urgent first.
    "event": RateLimit(per_s=20, burst=2_000, under_way=500, in_flight=500),
    "occupancy": RateLimit(per_s=20, burst=20, under_way=4, in_flight=1),
    "poll": RateLimit(per_s=200, burst=2000, under_way=250, in_flight=8),
    "status": RateLimit(per_s=2_000, burst=20_000, under_way=250),
    "change": RateLimit(per_s=500, burst=100_000, under_way=200),
    "preview": RateLimit(per_s=20, burst=50, under_way=20, in_flight=4),
    "read": RateLimit(per_s=2_000, burst=20_000, under_way=500, in_flight=16),
}


def occupancy_bytes(site: Site) -> int:
    """The largest body of an occupancy report, which may name every server."""
    return MAX_BODY_BYTES + sum(len(it.name.encode()) + OCCUPIED_BYTES for it in site.servers)


class BodyLimits:
    def __init__(self, site: Callable[[], Site]) -> None:
        self._site = site
        self._occupancy = site(), occupancy_bytes(site())

    def most_bytes(self, request: type[api.Request]) -> int:
        if request is api.ApplySite:
            return MAX_BODY_BYTES + MAX_PACKED_BYTES * 4 // 3  # In base64.
        if request is not api.ReportOccupancy:
            return MAX_BODY_BYTES
        if (site := self._site()) is not self._occupancy[0]:
            self._occupancy = site, occupancy_bytes(site)
        return self._occupancy[1]


class Allowance:
    """A token bucket, and a count of the requests under way."""

    def __init__(self, lane: Lane, limit: RateLimit, clock: Callable[[], float]) -> None:
        self._lane = lane
        self._limit = limit
        self._clock = clock
        self._left = float(limit.burst)
        self._counted_at = clock()
        self._under_way = 0

    @contextmanager
    def spend(self) -> Iterator[None]:
        limit, now = self._limit, self._clock()
        self._left = min(limit.burst, self._left + (now - self._counted_at) * limit.per_s)
        self._counted_at = now
        if self._left < 1:
            raise self._refusal(f"{limit.per_s:g} a second, in bursts of {limit.burst}")
        if self._under_way >= limit.under_way:
            raise self._refusal(f"{limit.under_way} at once")
        self._left -= 1
        self._under_way += 1
        try:
            yield
        finally:
            self._under_way -= 1

    def _refusal(self, rule: str) -> ApiError:
        return ApiError("rate_limited", f"too many {self._lane} requests: a token may make {rule}")


class TurnLimiter:
    """Lets a few requests through in each turn of the event loop.

    Without it one turn serves every busy connection, and under a flood it lasts long enough to
    delay heartbeats and the grid's requests.
    """

    def __init__(self) -> None:
        self._places = asyncio.Semaphore(PER_TURN)

    async def enter(self) -> None:
        await self._places.acquire()
        asyncio.get_running_loop().call_soon(self._places.release)


class Line:
    """All that one token's requests in one lane pass through."""

    def __init__(self, lane: Lane, limit: RateLimit, clock: Callable[[], float]) -> None:
        self._lane = lane
        self._allowance = Allowance(lane, limit, clock)
        self._places = asyncio.Semaphore(limit.in_flight)
        self._entrance, self._exit = TurnLimiter(), TurnLimiter()

    @asynccontextmanager
    async def place(self) -> AsyncIterator[None]:
        with self._allowance.spend():
            await self._wait_for_place()
            try:
                await self._entrance.enter()
                yield
            finally:
                self._places.release()
                # Answers arrive together, and rendering and writing them costs the most.
                await self._exit.enter()

    async def _wait_for_place(self) -> None:
        try:
            async with asyncio.timeout(LINE_S):
                await self._places.acquire()
        except TimeoutError:
            await self._exit.enter()
            message = f"this token has more {self._lane} requests than the leader has time for"
            raise LaneBusyError("unavailable", message) from None


class GuessLimiter:
    """An address that has used up its guesses gets no verdict at all, even on a good token."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._clear_at: dict[str, float] = {}
        """When each address will have all its guesses again. The latest to guess comes last."""

    def admit(self, address: str, *, is_guess: bool) -> None:
        now = self._clock()
        owed_s = max(self._clear_at.get(address, now) - now, 0.0)
        if owed_s > (GUESSES - 1) * GUESS_S:
            raise ApiError("rate_limited", "too many unknown tokens have come from this address")
        if is_guess:
            self._clear_at.pop(address, None)
            self._clear_at[address] = now + owed_s + GUESS_S
            if len(self._clear_at) > MAX_GUESSERS:
                del self._clear_at[next(iter(self._clear_at))]
