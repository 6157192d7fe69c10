"""One connection to a store: a handshake, signed messages, and a shard's raw bytes.

Both ends put a fresh nonce into the session's key, so a recorded session is of no use. A shard's
bytes are not signed themselves: their digest is.
"""

import contextlib
import hmac
import math
import os
import socket
import struct
import threading
import time
from collections.abc import Iterator
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from wattlease.model.jobs import ShardKey
from wattlease.security.keys import Keyring, derive
from wattlease.shards.pack import CHUNK_BYTES
from wattlease.system import addresses, clock
from wattlease.transport.gate import Gate

VERSION = b"WLSTORE1"
MAX_SHARD_BYTES = 1 << 42
HANDSHAKE_S = 3.0
CLIENT_PATIENCE_S = 10.0
STORE_PATIENCE_S = 30.0
"""Longer than the client's, which may be held up by its other store."""

_NONCE_BYTES = 16
_TAG_BYTES = 32
_MAX_FRAME_BYTES = 1024
_LENGTH = struct.Struct("!H")
_RETRANSMIT_S = 0.05
_READ_AHEAD_BYTES = 4096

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


class ChannelHello(Struct, frozen=True, array_like=True):
    role: Literal["agent", "store"]
    name: str
    generation: int
    nonce: bytes


Message = Put | Get | Ready | ShardDigest | Receipt | Refused | Wait
_Expected = TypeVar("_Expected", bound=_StoreMessage)
_messages = msgspec.msgpack.Decoder[Message](Message)


class WireError(OSError):
    """The peer is not who it says, or broke the protocol."""


class StoreRefusedError(OSError):
    def __init__(self, reason: str) -> None:
        super().__init__(f"refused: {reason}")
        self.reason = reason


class Channel:
    """Every call may raise `OSError`. Only `keepalive` and `abort` are for other threads."""

    def __init__(self, connection: socket.socket, keys: Keyring, gate: Gate | None) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.peer = ""
        self.broken = False
        self._socket = connection
        self._keys = keys
        self._gate = gate
        self._patience_s = HANDSHAKE_S
        self._send_key = self._receive_key = b""
        self._sent = self._received = 0
        self._unread = b""
        self._busy = threading.Lock()

    @classmethod
    def dial(cls, address: str, keys: Keyring, gate: Gate | None) -> "Channel":
        return cls(socket.create_connection(addresses.split(address), HANDSHAKE_S), keys, gate)

    def greet(self, store: str, request: Put | Get) -> None:
        """The client's half of the handshake, and its request."""
        self.peer = store
        keys, generation = self._keys, self._keys.current
        pair = keys.pair("store", store, generation)
        if pair is None:
            raise WireError(f"this node has no key for {store}")
        hello = msgspec.msgpack.encode((keys.role, keys.name, generation, os.urandom(_NONCE_BYTES)))
        self.write(VERSION + _LENGTH.pack(len(hello)) + hello)
        self._send_key, self._receive_key = _session_keys(pair, hello, self.read(_NONCE_BYTES))
        self._patience_s = CLIENT_PATIENCE_S
        self.send(request)

    def welcome(self) -> tuple[ChannelHello, Message]:
        """The store's half. The first signed message is what proves who the client is."""
        if self.read(len(VERSION)) != VERSION:
            raise WireError("the peer speaks another protocol or version")
        raw = self._frame()
        try:
            hello = msgspec.msgpack.decode(raw, type=ChannelHello)
        except ValueError as error:
            raise WireError(f"garbled hello: {error}") from error
        pair = self._keys.pair(hello.role, hello.name, hello.generation)
        if pair is None:
            raise WireError("the peer names a key that this store does not have")
        self.peer, nonce = hello.name, os.urandom(_NONCE_BYTES)
        self._receive_key, self._send_key = _session_keys(pair, raw, nonce)
        self.write(nonce)
        request = self._message()
        self._patience_s = STORE_PATIENCE_S
        return hello, request

    def send(self, message: Message) -> None:
        with self._busy:
            self.write(self._signed(message))

    def keepalive(self) -> None:
        """Send `Wait` if that takes no waiting, and notice a client that has left."""
        if self._gate is not None and self._gate.send(self._keys.name, self.peer) is None:
            return
        try:
            with self._busy:
                self._socket.sendall(self._signed(Wait()))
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
        deadline = clock.now() + self._patience_s
        if self._gate is not None:
            while (delay_s := self._gate.send(self._keys.name, self.peer)) is None:
                self._retransmit(deadline)
            if delay_s:
                time.sleep(delay_s)
        self._allow(self._patience_s)
        self._socket.sendall(data)

    def read(self, count: int) -> bytes:
        """One deadline covers all the bytes, so a trickle cannot hold a thread."""
        deadline, parts = clock.now() + self._patience_s, []
        while count:
            parts.append(self._some(count, deadline))
            count -= len(parts[-1])
        return b"".join(parts)

    def stream(self, size: int) -> Iterator[bytes]:
        while size:
            chunk = self._some(min(size, CHUNK_BYTES), clock.now() + self._patience_s)
            size -= len(chunk)
            yield chunk

    def abort(self) -> None:
        self.broken = True
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._socket.close()

    def _allow(self, timeout_s: float) -> None:
        """Every system call hands the interpreter to another thread, so none is made in vain."""
        if not math.isclose(self._socket.gettimeout() or 0.0, timeout_s, rel_tol=0.02):
            self._socket.settimeout(timeout_s)

    def _some(self, count: int, deadline: float) -> bytes:
        data = self._unread or self._receive(max(count, _READ_AHEAD_BYTES), deadline)
        self._unread = data[count:]
        return data[:count]

    def _receive(self, count: int, deadline: float) -> bytes:
        self._allow(max(deadline - clock.now(), 0.001))
        data = self._socket.recv(count)
        if not data:
            raise ConnectionError("the connection was closed")
        while self._gate and self.peer and not self._gate.receive(self._keys.name, self.peer):
            self._retransmit(deadline)
        return data

    def _retransmit(self, deadline: float) -> None:
        """What TCP would do about a packet that the gate lost."""
        if self.broken or clock.now() > deadline:
            raise TimeoutError("timed out")
        time.sleep(_RETRANSMIT_S)

    def _signed(self, message: Message) -> bytes:
        body = msgspec.msgpack.encode(message)
        self._sent += 1
        frame = derive(self._send_key, str(self._sent), body) + body
        return _LENGTH.pack(len(frame)) + frame

    def _frame(self) -> bytes:
        (length,) = _LENGTH.unpack(self.read(_LENGTH.size))
        if length > _MAX_FRAME_BYTES:
            raise WireError(f"a message of {length} bytes is too long")
        return self.read(length)

    def _message(self) -> Message:
        frame = self._frame()
        tag, body = frame[:_TAG_BYTES], frame[_TAG_BYTES:]
        self._received += 1
        if not hmac.compare_digest(tag, derive(self._receive_key, str(self._received), body)):
            raise WireError("a message has the wrong signature: a wrong key, or a replay")
        try:
            return _messages.decode(body)
        except ValueError as error:
            raise WireError(f"garbled message: {error}") from error


def _session_keys(pair: bytes, hello: bytes, nonce: bytes) -> tuple[bytes, bytes]:
    return derive(pair, "to store", hello, nonce), derive(pair, "from store", hello, nonce)
