"""Structured logs: one JSON object a line, on standard error."""

import contextlib
import logging
import os
import queue
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import UTC, datetime

import msgspec

from wattlease.model.formats import OTHER_RELEASE
from wattlease.system import clock
from wattlease.system.clock import Later

REPEAT_S = 10.0
BACKLOG_LINES = 1000
"""Lines beyond these are dropped while the log takes none."""
FLUSH_S = 2.0

_STDERR = 2
_encode = msgspec.json.Encoder(enc_hook=str).encode


def _write(line: bytes) -> None:
    with contextlib.suppress(OSError):  # A full disk under the log must not stop a daemon.
        os.write(_STDERR, line)


@contextlib.contextmanager
def unblocking_log(node: str, write: Callable[[bytes], None] = _write) -> Iterator["Log"]:
    """A log that never makes its caller wait, though the disk or the journal under it hangs."""
    backlog: queue.SimpleQueue[bytes] = queue.SimpleQueue()

    def drain() -> None:
        while line := backlog.get():
            write(line)

    def put(line: bytes) -> None:
        if backlog.qsize() < BACKLOG_LINES:
            backlog.put(line)

    writer = threading.Thread(target=drain, name="log", daemon=True)
    with contextlib.suppress(RuntimeError):  # A job can use up the server's threads.
        writer.start()
    try:
        yield Log(node, put)
    finally:
        backlog.put(b"")
        if writer.is_alive():
            writer.join(FLUSH_S)


class Log:
    def __init__(self, node: str, write: Callable[[bytes], None] = _write) -> None:
        self._node, self._write = node, write
        self._quiet_until: dict[str, float] = {}

    def __call__(self, event: str, **fields: object) -> None:
        line = _encode({"time": datetime.now(UTC), "node": self._node, "event": event, **fields})
        self._write(line + b"\n")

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
        logged = foreign = 0

        def look() -> None:
            nonlocal logged, foreign
            if drops.total() > logged:
                logged = drops.total()
                why = {"why": OTHER_RELEASE} if drops["other_version"] > foreign else {}
                foreign = drops["other_version"]
                self("dropped", **drops, **why)
            later(REPEAT_S, look)

        later(REPEAT_S, look)


class _Bridge(logging.Handler):
    def __init__(self, log: Log) -> None:
        super().__init__()
        self._log = log

    def emit(self, record: logging.LogRecord) -> None:
        self._log(record.levelname.lower(), source=record.name, message=self.format(record))
