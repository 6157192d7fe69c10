"""Orders to a helper process and its replies, as JSON over `multiprocessing` connections.

A helper has a session of its own, so Ctrl-C does not reach it. It cleans up and exits when its
input ends, which also happens if its parent is killed.
"""

import asyncio
import os
import sys
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

_STDIN, _STDOUT, _STDERR = 0, 1, 2

Answer = TypeVar("Answer")


class ClusterError(Exception):
    """The local cluster could not be started or kept running."""


class _Envelope(Struct, array_like=True):
    is_reply: bool
    body: msgspec.Raw


class Helper:
    """The parent's end. Each order gets one reply, in turn; notices come at any time."""

    def __init__(
        self,
        process: asyncio.subprocess.Process,
        ends: tuple[Connection, Connection],
        log: Path,
        on_notice: Callable[[bytes], None],
    ) -> None:
        self._process, self._log, self._on_notice = process, log, on_notice
        self._orders, self._replies = ends
        # Sending blocks while the helper is busy. One thread keeps the orders in turn.
        self._sender = ThreadPoolExecutor(1)
        self._waiting: deque[asyncio.Future[bytes]] = deque()
        self._loop = asyncio.get_running_loop()
        self.ended: asyncio.Future[None] = self._loop.create_future()
        self._loop.add_reader(self._replies.fileno(), self._read)
        # uvloop has just undone this, and a long reply comes in parts.
        os.set_blocking(self._replies.fileno(), True)

    @classmethod
    async def start(cls, module: str, log: Path, on_notice: Callable[[bytes], None]) -> "Helper":
        (its_input, orders), (replies, its_output) = Pipe(duplex=False), Pipe(duplex=False)
        with its_input, its_output, log.open("ab") as errors:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", module),
                stdin=its_input.fileno(),
                stdout=its_output.fileno(),
                stderr=errors,
                # A pool of numpy threads in each of hundreds of processes only gets in the way.
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
                start_new_session=True,
            )
        return cls(process, (orders, replies), log, on_notice)

    @property
    def failure(self) -> ClusterError:
        return ClusterError(f"the {self._log.stem} has stopped: {last_words(self._log)}")

    def tell(self, order: Struct) -> asyncio.Future[bytes]:
        """Send an order now. The future need not be awaited."""
        if self.ended.done():
            raise self.failure
        self._sender.submit(self._orders.send_bytes, msgspec.json.encode(order))
        self._waiting.append(self._loop.create_future())
        return self._waiting[-1]

    async def ask(self, order: Struct, answer: type[Answer]) -> Answer:
        reply = self.tell(order)
        either: list[asyncio.Future[Any]] = [reply, self.ended]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if not reply.done():
            self.ended.result()
            raise self.failure
        return msgspec.json.decode(reply.result(), type=answer)

    async def close(self) -> None:
        self._sender.submit(self._orders.close)
        await self._process.wait()

    def _read(self) -> None:
        try:
            message = self._replies.recv_bytes()
        except (EOFError, OSError):
            self._loop.remove_reader(self._replies.fileno())
            self._replies.close()
            if not self.ended.done():
                self.ended.set_result(None)
            return
        try:
            self._take(msgspec.json.decode(message, type=_Envelope))
        except Exception as error:  # The loop would only log it.
            if not self.ended.done():
                self.ended.set_exception(error)

    def _take(self, envelope: _Envelope) -> None:
        if envelope.is_reply:
            self._waiting.popleft().set_result(bytes(envelope.body))
        else:
            self._on_notice(bytes(envelope.body))


def last_words(log: Path) -> str:
    with suppress(OSError, IndexError):
        last = log.read_text(encoding="utf-8", errors="replace").splitlines()[-1]
        return f"{last[:300]} (see {log})"
    return f"see {log}"


class Parent:
    """The helper's end. Raises `EOFError` or `BrokenPipeError` once the parent has gone."""

    def __init__(self) -> None:
        self._orders = Connection(os.dup(_STDIN), writable=False)
        self._replies = Connection(os.dup(_STDOUT), readable=False)
        # Whatever else is printed must go to the log, not into the replies.
        os.dup2(_STDERR, _STDOUT)
        os.dup2(os.open(os.devnull, os.O_RDONLY), _STDIN)

    def receive(self, kind: Any, wait_s: float | None = None) -> Any:
        """The next order, or None if none came in time."""
        if not self._orders.poll(wait_s):
            return None
        return msgspec.json.decode(self._orders.recv_bytes(), type=kind)

    def reply(self, answer: object) -> None:
        self._send(True, answer)

    def notify(self, notice: object) -> None:
        self._send(False, notice)

    def disown(self) -> None:
        """In a forked child: let go of the pipes, so that their ends still mean something."""
        self._orders.close()
        self._replies.close()

    def _send(self, is_reply: bool, body: object) -> None:
        self._replies.send_bytes(msgspec.json.encode((is_reply, body)))
