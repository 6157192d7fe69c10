"""Gives every change an id and an expiry, and turns away those that waited out a stall."""

import asyncio
import math
import secrets
from collections.abc import Callable, Mapping

import msgspec
from blake3 import blake3

from wattlease.api.errors import ApiError
from wattlease.api.routes import CALL_HEADER, EXPIRES_HEADER, WAITED_HEADER
from wattlease.model.api import Request
from wattlease.model.calls import LONGEST_CALL_S, Call

UNSTATED_S = 3.0
"""The life of a change that states no expiry. A controller gives it up in half of that."""
KEY_BYTES = 10
BEAT_S = 0.25
STALL_S = 2.0
"""A busy loop is not late by this much."""
DRAIN_S = 0.5
"""Within this of a stall's end, what lay in the sockets has been read."""


def call_of(request: Request, token: str, headers: Mapping[str, str], now_s: float) -> Call:
    name = getattr(request, "attempt", "") or headers.get(CALL_HEADER) or secrets.token_hex()
    identity = msgspec.json.encode((token, name.encode(errors="surrogateescape"), request))
    if math.isnan(expires_s := _number(headers.get(EXPIRES_HEADER, now_s + UNSTATED_S))):
        raise ApiError("invalid", f"{EXPIRES_HEADER} must be a time, in seconds since 1970")
    if not 0 <= (waited_s := _number(headers.get(WAITED_HEADER, 0))) < now_s:
        raise ApiError("invalid", f"{WAITED_HEADER} must be a number of seconds, from 0 up")
    key = blake3(identity).hexdigest(KEY_BYTES)
    return Call(key, min(expires_s, now_s + LONGEST_CALL_S), now_s - waited_s)


def _number(text: str | float) -> float:
    try:
        return float(text)
    except ValueError:
        return math.nan


class StallWatch:
    """A controller that was frozen cannot tell how long a request has lain in its socket."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._beat_at: float | None = None
        self._woke_at = -math.inf

    async def run(self) -> None:
        while True:
            self._beat()
            await asyncio.sleep(BEAT_S)

    def check(self, read_at: float) -> None:
        """For a request that this controller began to read at that time."""
        self._beat()
        if read_at < self._woke_at + DRAIN_S:
            raise ApiError("unavailable", "this controller was stalled, so the request may be old")

    def _beat(self) -> None:
        now = self._clock()
        if self._beat_at is not None and now - self._beat_at > STALL_S:
            self._woke_at = now
        self._beat_at = now
