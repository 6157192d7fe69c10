"""Structured logs: one JSON object a line, on standard error."""

import contextlib
import os
from datetime import UTC, datetime

import msgspec

from wattlease.runtime import clock

REPEAT_S = 10.0

_STDERR = 2
_encode = msgspec.json.Encoder(enc_hook=str).encode


class Log:
    def __init__(self, node: str) -> None:
        self._node = node
        self._quiet_until: dict[str, float] = {}

    def __call__(self, event: str, /, **fields: object) -> None:
        line = _encode({"time": datetime.now(UTC), "node": self._node, "event": event, **fields})
        # A full disk under the log must not stop a daemon from capping.
        with contextlib.suppress(OSError):
            os.write(_STDERR, line + b"\n")

    def rarely(self, event: str, /, **fields: object) -> None:
        """Log an event that outsiders can cause at will, at most once in `REPEAT_S`."""
        now = clock.now()
        if now >= self._quiet_until.get(event, 0.0):
            self._quiet_until[event] = now + REPEAT_S
            self(event, **fields)
