"""Structured logs: one JSON object a line, on standard error."""

import contextlib
import logging
import os
from collections import Counter
from datetime import UTC, datetime

import msgspec

from wattlease.system import clock
from wattlease.system.clock import Later

REPEAT_S = 10.0

_STDERR = 2
_encode = msgspec.json.Encoder(enc_hook=str).encode


class Log:
    def __init__(self, node: str) -> None:
        self._node = node
        self._quiet_until: dict[str, float] = {}

    def __call__(self, event: str, **fields: object) -> None:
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

    def capture_logging(self) -> None:
        """Have warnings from the `logging` module, a library's too, come out in this form."""
        logging.basicConfig(handlers=[_Bridge(self)], format="%(message)s", force=True)

    def tally(self, drops: Counter[str], later: Later) -> None:
        """From now on, log the running counts of dropped messages whenever they have grown."""
        logged = 0

        def look() -> None:
            nonlocal logged
            if drops.total() > logged:
                logged = drops.total()
                self("dropped", **drops)
            later(REPEAT_S, look)

        later(REPEAT_S, look)


class _Bridge(logging.Handler):
    def __init__(self, log: Log) -> None:
        super().__init__()
        self._log = log

    def emit(self, record: logging.LogRecord) -> None:
        self._log(record.levelname.lower(), source=record.name, message=self.format(record))
