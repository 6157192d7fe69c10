"""Orders to a helper process and its replies, as lines of JSON on its standard streams.

A helper has a session of its own, so Ctrl-C does not reach it. It cleans up and exits when its
input ends, which also happens if its parent is killed.
"""

import asyncio
import os
import select
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

_LONGEST_LINE = 1 << 30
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
        self, process: asyncio.subprocess.Process, log: Path, on_notice: Callable[[bytes], None]
    ) -> None:
        self._process, self._log, self._on_notice = process, log, on_notice
        self._waiting: deque[asyncio.Future[bytes]] = deque()
        self.ended = asyncio.create_task(self._listen())

    @classmethod
    async def start(cls, module: str, log: Path, on_notice: Callable[[bytes], None]) -> "Helper":
        with log.open("ab") as errors:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", module),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=errors,
                # A pool of numpy threads in each of hundreds of processes only gets in the way.
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
                start_new_session=True,
                limit=_LONGEST_LINE,
            )
        return cls(process, log, on_notice)

    @property
    def failure(self) -> ClusterError:
        return ClusterError(f"the {self._log.stem} has stopped: {last_words(self._log)}")

    def tell(self, order: Struct) -> asyncio.Future[bytes]:
        """Send an order now. The future need not be awaited."""
        if self.ended.done() or self._process.stdin is None:
            raise self.failure
        self._process.stdin.write(msgspec.json.encode(order) + b"\n")
        self._waiting.append(asyncio.get_running_loop().create_future())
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
        if self._process.stdin is not None:
            self._process.stdin.close()
        await self._process.wait()

    async def _listen(self) -> None:
        while self._process.stdout and (line := await self._process.stdout.readline()):
            envelope = msgspec.json.decode(line, type=_Envelope)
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
        # Whatever else is printed must go to the log, not into the replies.
        self._output = open(os.dup(_STDOUT), "wb")  # noqa: SIM115
        os.dup2(_STDERR, _STDOUT)
        self._unread = bytearray()

    def receive(self, kind: Any, wait_s: float | None = None) -> Any:
        """The next order, or None if none came in time."""
        while b"\n" not in self._unread:
            if not select.select([_STDIN], [], [], wait_s)[0]:
                return None
            if not (chunk := os.read(_STDIN, 1 << 20)):
                raise EOFError
            self._unread += chunk
        line, _, self._unread = self._unread.partition(b"\n")
        return msgspec.json.decode(line, type=kind)

    def reply(self, answer: object) -> None:
        self._send(True, answer)

    def notify(self, notice: object) -> None:
        self._send(False, notice)

    def disown(self) -> None:
        """In a forked child: let go of the pipes, so that their ends still mean something."""
        self._output.close()
        os.dup2(os.open(os.devnull, os.O_RDONLY), _STDIN)

    def _send(self, is_reply: bool, body: object) -> None:
        self._output.write(msgspec.json.encode((is_reply, body)) + b"\n")
        self._output.flush()
