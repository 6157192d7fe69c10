"""One connection to a store. Each message is a frame, and a shard's bytes are many."""

import contextlib
import math
import socket
import threading
from collections import deque
from collections.abc import Callable, Iterator
from typing import Annotated, TypeVar

from msgspec import Meta, Struct

from wattlease.model.jobs import ShardKey
from wattlease.model.release import THIS
from wattlease.security.keys import Keyring, Node, Role
from wattlease.system import addresses, clock
from wattlease.transport.frames import Session

MAX_SHARD_BYTES = 1 << 42
FRAME_BYTES = 256 << 10
HANDSHAKE_S = 3.0
CLIENT_PATIENCE_S = 10.0
STORE_PATIENCE_S = 30.0
"""Longer than the client's, which may be held up by its other store."""
TRICKLE_BYTES_PER_S = 1e6
TRICKLE_S = 15.0
"""An impatient client leaves a store whose bytes have fallen this far behind that rate."""


_Size = Annotated[int, Meta(ge=0, le=MAX_SHARD_BYTES)]


class _StoreMessage(Struct, frozen=True, array_like=True, tag=True):
    pass


class Put(_StoreMessage, frozen=True):
    """Answered by `Ready`. Then come the bytes and `ShardDigest`, answered by `Receipt`."""

    key: ShardKey
    token: int
    size: _Size


class Get(_StoreMessage, frozen=True):
    """Answered by `Ready` and the bytes."""

    key: ShardKey
    token: int
    size: _Size
    digest: bytes


class Ready(_StoreMessage, frozen=True):
    pass


class ShardDigest(_StoreMessage, frozen=True, tag="Digest"):
    digest: bytes


class Receipt(_StoreMessage, frozen=True):
    boot: int


class Refused(_StoreMessage, frozen=True):
    reason: str


class Wait(_StoreMessage, frozen=True):
    """The store is still at work."""


Message = Put | Get | Ready | ShardDigest | Receipt | Refused | Wait
_Expected = TypeVar("_Expected", bound=_StoreMessage)


class WireError(OSError):
    """The peer broke the protocol."""


class TrickleError(OSError):
    """The store works, but another may be much quicker."""


class StoreRefusedError(OSError):
    def __init__(self, reason: str) -> None:
        super().__init__(f"refused: {reason}")
        self.reason = reason


class Channel:
    """Every call may raise `OSError`. Only `keepalive` and `abort` are for other threads."""

    def __init__(self, connection: socket.socket, keys: Keyring) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.peer = ""
        self.broken = self.impatient = False
        self._behind_s = 0.0
        self._socket = connection
        self._keys = keys
        self._patience_s = HANDSHAKE_S
        self._session = self._new_session(None)
        self._frames: deque[memoryview] = deque()
        self._busy = threading.Lock()

    def greet(self, store: str, request: Put | Get) -> None:
        """The client's half of the handshake, and its request."""
        self.peer, self._session = store, self._new_session(("store", store))
        self._shake_hands()
        self._patience_s = CLIENT_PATIENCE_S
        self.send(request)

    def welcome(self) -> tuple[Role, Message]:
        """The store's half. It gives the role that the client has proved, and its request."""
        role, _ = self._shake_hands()
        request = self._message()
        self._patience_s = STORE_PATIENCE_S
        return role, request

    def send(self, message: Message) -> None:
        self.write(self._encode(message))

    def keepalive(self) -> None:
        """Send `Wait` if that takes no waiting, and notice a client that has left."""
        try:
            with self._busy:
                self._socket.sendall(self._session.seal(self._encode(Wait())))
        except OSError:
            self.broken = True

    def expect(self, kind: type[_Expected]) -> _Expected:
        while isinstance(message := self._message(), Wait):
            pass
        if isinstance(message, Refused):
            raise StoreRefusedError(message.reason)
        if not isinstance(message, kind):
            raise WireError(f"expected {kind.__name__}, got {type(message).__name__}")
        return message

    def write(self, data: bytes) -> None:
        with self._busy:
            for at in range(0, len(data), FRAME_BYTES):
                began, frame = clock.now(), data[at : at + FRAME_BYTES]
                self._transmit(self._session.seal(frame))
                self._pace(len(frame), began)

    def read(self, count: int) -> bytes:
        return b"".join(self.stream(count))

    def stream(self, size: int) -> Iterator[memoryview]:
        while size:
            began, chunk = clock.now(), self._frame()
            self._pace(min(len(chunk), size), began)
            if len(chunk) > size:
                self._frames.appendleft(chunk[size:])
                chunk = chunk[:size]
            size -= len(chunk)
            yield chunk

    def abort(self) -> None:
        self.broken = True
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._socket.close()

    def _pace(self, size: int, began: float) -> None:
        self._behind_s = max(self._behind_s + clock.now() - began - size / TRICKLE_BYTES_PER_S, 0)
        if self.impatient and self._behind_s > TRICKLE_S:
            raise TrickleError("it is too slow")

    def _allow(self, timeout_s: float) -> None:
        """Every system call hands the interpreter to another thread, so none is made in vain."""
        if not math.isclose(self._socket.gettimeout() or 0.0, timeout_s, rel_tol=0.02):
            self._socket.settimeout(timeout_s)

    def _new_session(self, peer: Node | None) -> Session:
        return Session(self._keys, peer, max_frame_bytes=FRAME_BYTES)

    def _shake_hands(self) -> Node:
        deadline, session = clock.now() + HANDSHAKE_S, self._session
        while not (session.proven and session.peer):
            if outgoing := session.handshake_bytes():
                self._transmit(outgoing)
            self._feed(deadline)
        return session.peer

    def _frame(self) -> memoryview:
        """One deadline covers a whole frame, so a trickle cannot hold a thread."""
        deadline = clock.now() + self._patience_s
        while not self._frames:
            self._feed(deadline)
        return self._frames.popleft()

    def _feed(self, deadline: float) -> None:
        bodies = self._session.feed(self._receive(deadline))
        self._frames.extend(memoryview(body) for body in bodies if body)
        if self._session.peer is not None:
            _, self.peer = self._session.peer

    def _transmit(self, data: bytes) -> None:
        self._allow(self._patience_s)
        self._socket.sendall(data)

    def _receive(self, deadline: float) -> bytes:
        if (left_s := deadline - clock.now()) <= 0:
            raise TimeoutError("timed out")
        self._allow(left_s)
        data = self._socket.recv(FRAME_BYTES)
        if not data:
            raise ConnectionError("the connection was closed")
        return data

    def _encode(self, message: Message) -> bytes:
        return THIS.codecs[self._session.version].encode(message)

    def _message(self) -> Message:
        decode: Callable[..., Message] = THIS.decoder(self._session.version, Message)
        try:
            return decode(self._frame())
        except (ValueError, RecursionError) as error:
            raise WireError(f"garbled message: {error}") from error


OpenChannel = Callable[[socket.socket, Keyring], Channel]


def dial(address: str, keys: Keyring, open_channel: OpenChannel = Channel) -> Channel:
    return open_channel(socket.create_connection(addresses.split(address), HANDSHAKE_S), keys)
