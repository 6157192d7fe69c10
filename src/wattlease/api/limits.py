"""Size and rate limits. They protect the event loop that the API shares with the log."""

import asyncio
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass

from wattlease.api.errors import ApiError
from wattlease.api.routes import Lane

MAX_BODY_BYTES = 256 * 1024
BODY_TIMEOUT_S = 10.0
STRANGER_S = 10.0
"""A connection that has shown no known token is closed after one to two of these."""
PER_TURN = 16
"""How many requests of one lane may start in one turn of the event loop."""


@dataclass(frozen=True)
class Limit:
    """For one token, in one lane, on one controller."""

    per_s: float
    burst: int
    under_way: int


LIMITS: Mapping[Lane, Limit] = {
    "event": Limit(per_s=200, burst=1_000, under_way=500),
    "preview": Limit(per_s=20, burst=50, under_way=20),
    "read": Limit(per_s=10_000, burst=20_000, under_way=2_000),
    "change": Limit(per_s=5_000, burst=100_000, under_way=50_000),
}


class Allowance:
    """A token bucket, and a count of the requests under way."""

    def __init__(self, lane: Lane, limit: Limit, clock: Callable[[], float]) -> None:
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


class Turnstile:
    """Lets a few requests through in each turn of the event loop.

    Without it one turn serves every busy connection, and under a flood it lasts long enough to
    delay heartbeats and the grid's requests.
    """

    def __init__(self) -> None:
        self._places = asyncio.Semaphore(PER_TURN)

    async def enter(self) -> None:
        await self._places.acquire()
        asyncio.get_running_loop().call_soon(self._places.release)
