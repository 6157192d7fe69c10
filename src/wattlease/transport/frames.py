"""The bytes of a TCP link, with no I/O.

Each end sends a hello with a fresh nonce, and both derive one key for each direction from their
pair key and the two hellos. Then come frames:

    body's length (4) | body | MAC (16)

The MAC covers the frame's number in its direction too, so a frame counts only once, in its place,
on its own connection. Each end's first frame is empty, and proves that it holds the pair key.
"""

import struct
from collections.abc import Iterator
from hashlib import blake2b
from hmac import compare_digest
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from wattlease.security.keys import Generation, Keyring, Node, Role, derive

MAGIC = b"WLK"
VERSION = 2
"""Of the frames, and of every message that travels in them."""
NONCE_BYTES = 16
MAC_BYTES = 16
MAX_HELLO_BYTES = 400
MAX_FRAME_BYTES = 16 << 20

_HELLO_PREFIX = struct.Struct("!3sBH")
_LENGTH = struct.Struct("!I")


class LinkError(Exception):
    """The connection must be closed. `kind` is one word, for counting."""

    def __init__(self, kind: str, detail: str) -> None:
        super().__init__(detail)
        self.kind = kind


class Hello(Struct, frozen=True, array_like=True):
    role: Role
    name: str
    generation: Generation
    nonce: Annotated[bytes, Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]


class Session:
    """One end of one connection. The dialler names its `peer`; the listener learns it."""

    def __init__(self, keys: Keyring, nonce: bytes, peer: Node | None = None) -> None:
        self.peer = peer
        self.generation = keys.current
        self.proven = False
        self._keys, self._nonce = keys, nonce
        self._buffer = bytearray()
        self._out_key = self._in_key = b""
        self._sent = self._received = 0
        self._outgoing = b"" if peer is None else self._hello()

    def handshake_bytes(self) -> bytes:
        """What the handshake needs sent now. Ask on connecting, and after each `feed`."""
        outgoing, self._outgoing = self._outgoing, b""
        return outgoing

    def seal(self, body: bytes) -> bytes:
        self._sent += 1
        return b"".join((_LENGTH.pack(len(body)), body, _mac(self._out_key, self._sent, body)))

    def feed(self, data: bytes) -> Iterator[bytes]:
        """Yield the body of each frame that `data` completes. May raise `LinkError`."""
        self._buffer += data
        if self._in_key or self._read_hello():
            while (body := self._read_frame()) is not None:
                yield body

    def _hello(self) -> bytes:
        hello = Hello(self._keys.role, self._keys.name, self.generation, self._nonce)
        body = msgspec.msgpack.encode(hello)
        return _HELLO_PREFIX.pack(MAGIC, VERSION, len(body)) + body

    def _read_hello(self) -> bool:
        if len(self._buffer) < _HELLO_PREFIX.size:
            return False
        magic, version, length = _HELLO_PREFIX.unpack_from(self._buffer)
        if magic != MAGIC or length > MAX_HELLO_BYTES:
            raise LinkError("garbled", "this is not a wattlease link")
        if version != VERSION:
            detail = f"the peer speaks link version {version}, and this release speaks {VERSION}"
            raise LinkError("other_version", detail)
        end = _HELLO_PREFIX.size + length
        if len(self._buffer) < end:
            return False
        raw = bytes(self._buffer[:end])
        del self._buffer[:end]
        try:
            hello = msgspec.msgpack.decode(raw[_HELLO_PREFIX.size :], type=Hello)
        except ValueError as error:
            raise LinkError("garbled", f"a bad hello: {error}") from error
        self._agree_keys(hello, raw)
        return True

    def _agree_keys(self, hello: Hello, theirs: bytes) -> None:
        listening = self.peer is None
        if listening:
            self.peer, self.generation = (hello.role, hello.name), hello.generation
        elif (self.peer, self.generation) != ((hello.role, hello.name), hello.generation):
            raise LinkError("wrong_peer", f"{hello.role} {hello.name!r} answered at this address")
        pair = self._keys.pair(hello.role, hello.name, hello.generation)
        if pair is None:
            who = f"{hello.role} {hello.name!r}"
            raise LinkError("unknown_sender", f"no key of generation {hello.generation} for {who}")
        ours = self._hello()
        self._out_key = derive(pair, "link", ours, theirs)
        self._in_key = derive(pair, "link", theirs, ours)
        self._outgoing += (ours if listening else b"") + self.seal(b"")

    def _read_frame(self) -> bytes | None:
        buffer = self._buffer
        if len(buffer) < _LENGTH.size:
            return None
        (length,) = _LENGTH.unpack_from(buffer)
        # Nobody may make this end buffer anything before proving who they are.
        limit = MAX_FRAME_BYTES if self.proven else 0
        if length > limit:
            raise LinkError("oversized", f"a frame of {length} bytes is over the limit of {limit}")
        end = _LENGTH.size + length
        if len(buffer) < end + MAC_BYTES:
            return None
        body = bytes(memoryview(buffer)[_LENGTH.size : end])
        self._received += 1
        mac = _mac(self._in_key, self._received, body)
        if not compare_digest(mac, buffer[end : end + MAC_BYTES]):
            raise LinkError("bad_mac", "a frame is forged, replayed or from another cluster")
        del buffer[: end + MAC_BYTES]
        self.proven = True
        return body


def _mac(key: bytes, number: int, body: bytes) -> bytes:
    return blake2b(body, digest_size=MAC_BYTES, key=key, salt=number.to_bytes(16)).digest()
