"""The bytes of every TCP connection between nodes, with no I/O.

    the dialler's hello, in the clear:   "WLT" | length (2) | msgpack
    TLS 1.3, and frames inside it:       body's length (4) | body

The hello only says which pair key to use; TLS proves that both ends hold it. Its ALPN extension
picks the highest format that both read, so nobody in between can force a lower one.
Each end's first frame is empty, and shows that it has accepted the other.
"""

import struct
from collections.abc import Collection, Iterator
from hmac import compare_digest

import msgspec
from msgspec import Struct

from wattlease.model.formats import OTHER_RELEASE
from wattlease.model.release import THIS
from wattlease.security.keys import Generation, Keyring, Node, Role, derive
from wattlease.transport.tls import TlsError, Tunnel

MAGIC = b"WLT"
MAX_HELLO_BYTES = 1024
MAX_HANDSHAKE_BYTES = 16 << 10
"""All that an end takes from a peer that has not proved who it is."""
MAX_FRAME_BYTES = 16 << 20

_HELLO_PREFIX = struct.Struct("!3sH")
_LENGTH = struct.Struct("!I")


class LinkError(OSError):
    """The connection must be closed. `kind` is one word, for counting."""

    def __init__(self, kind: str, detail: str) -> None:
        super().__init__(detail)
        self.kind = kind


class Hello(Struct, frozen=True, array_like=True):
    """No version covers it, so a later release may only add fields at its end."""

    role: Role
    name: str
    listener: str
    generation: Generation
    key_id: bytes
    """Lets a listener turn a stranger away for the price of a hash, and not of a handshake."""


class Session:
    """One end of one connection. The dialler names its `peer`; the listener learns it."""

    def __init__(
        self,
        keys: Keyring,
        peer: Node | None = None,
        versions: Collection[int] = THIS.formats,
        max_frame_bytes: int = MAX_FRAME_BYTES,
    ) -> None:
        self.peer = peer
        """Only a claim, until it is `proven`."""
        self.generation = keys.current
        self.version = 0
        """The format of its messages, once the ends have agreed on one."""
        self._keys, self._max_frame_bytes = keys, max_frame_bytes
        self._versions = {b"wattlease/%d" % each: each for each in sorted(versions, reverse=True)}
        self._tunnel: Tunnel | None = None
        self._hello = b""
        self._handshake_size, self._answered = 0, False
        self._parts: list[bytes] = []
        self._missing, self._in_body = _LENGTH.size, False

    @property
    def proven(self) -> bool:
        return self.version > 0

    def handshake_bytes(self) -> bytes:
        """What the handshake needs sent now. Ask on connecting, and after each `feed`.

        The first call may raise `LinkError`. The costly work waits for it, as most dials of a
        dead peer never get that far.
        """
        if self._tunnel is not None:
            outgoing = self._tunnel.take_outgoing()
            self._answered |= bool(outgoing)
            return outgoing
        return b"" if self.peer is None else self._dial(self.peer)

    def why_abandoned(self) -> LinkError | None:
        """A dialler that is offered no format in common hangs up before the handshake ends."""
        offered_none = self._tunnel is not None and self._answered and not self._tunnel.protocol
        return self._other_version() if offered_none else None

    def seal(self, body: bytes) -> bytes:
        if self._tunnel is None or not self.proven:
            raise LinkError("unproven", "nothing may be sent before the handshake ends")
        self._tunnel.write(_LENGTH.pack(len(body)) + body)
        return self._tunnel.take_outgoing(len(body))

    def feed(self, data: bytes) -> Iterator[bytes]:
        """Yield the body of each frame that `data` completes. May raise `LinkError`."""
        if self._tunnel is None:
            data = self._read_hello(data)
        if (tunnel := self._tunnel) is None:
            return
        try:
            tunnel.feed(data)
            if self.proven or self._shake_hands(tunnel, len(data)):
                while (body := self._read_frame(tunnel)) is not None:
                    yield body
        except TlsError as error:
            detail = f"TLS refused bytes that are changed, replayed or under another key: {error}"
            raise LinkError("bad_mac", detail) from error

    def _dial(self, peer: Node) -> bytes:
        keys, pair = self._keys, self._pair_key(peer)
        hello = Hello(keys.role, keys.name, peer[1], self.generation, _key_id(pair))
        body = msgspec.msgpack.encode(hello)
        self._tunnel = Tunnel(pair, listening=False, protocols=tuple(self._versions))
        self._tunnel.shake_hands()
        return _HELLO_PREFIX.pack(MAGIC, len(body)) + body + self._tunnel.take_outgoing()

    def _read_hello(self, data: bytes) -> bytes:
        """Returns the bytes that follow it."""
        self._hello += data
        if len(self._hello) < _HELLO_PREFIX.size:
            return b""
        magic, length = _HELLO_PREFIX.unpack_from(self._hello)
        if magic != MAGIC or length > MAX_HELLO_BYTES:
            raise LinkError("garbled", "this is not wattlease, or a release that has no TLS")
        end = _HELLO_PREFIX.size + length
        if len(self._hello) < end:
            return b""
        body, rest, self._hello = self._hello[_HELLO_PREFIX.size : end], self._hello[end:], b""
        try:
            hello = msgspec.msgpack.decode(body, type=Hello)
        except (ValueError, RecursionError) as error:
            raise LinkError("garbled", f"a bad hello: {error}") from error
        self._answer(hello)
        return rest

    def _answer(self, hello: Hello) -> None:
        who = f"{hello.role} {hello.name!r}"
        if hello.listener != self._keys.name:
            raise LinkError("wrong_peer", f"{who} expects {hello.listener!r} at this address")
        peer, self.generation = (hello.role, hello.name), hello.generation
        pair = self._pair_key(peer)
        if not compare_digest(hello.key_id, _key_id(pair)):
            raise LinkError("bad_mac", f"{who} has another node's or another cluster's key")
        self.peer = peer
        self._tunnel = Tunnel(pair, listening=True, protocols=tuple(self._versions))

    def _pair_key(self, peer: Node) -> bytes:
        pair = self._keys.pair(*peer, self.generation)
        if pair is None:
            detail = f"no key of generation {self.generation} for {peer[0]} {peer[1]!r}"
            raise LinkError("unknown_sender", detail)
        return pair

    def _shake_hands(self, tunnel: Tunnel, fed_bytes: int) -> bool:
        self._handshake_size += fed_bytes
        if not tunnel.shake_hands():
            if self._handshake_size > MAX_HANDSHAKE_BYTES:
                raise LinkError("oversized", "the handshake is too long")
            return False
        self.version = self._versions.get(tunnel.protocol, 0)
        if not self.version:
            raise self._other_version()
        tunnel.write(_LENGTH.pack(0))
        return True

    def _other_version(self) -> LinkError:
        who, ours = " ".join(self.peer or ()), ", ".join(map(str, self._versions.values()))
        detail = f"{who} reads none of these formats: {ours}. {OTHER_RELEASE}"
        return LinkError("other_version", detail)

    def _read_frame(self, tunnel: Tunnel) -> bytes | None:
        """Read a length and then a body, as far as the bytes go."""
        while self._missing:
            if not (part := tunnel.read(self._missing)):
                return None
            self._parts.append(part)
            self._missing -= len(part)
        whole, self._parts = b"".join(self._parts), []
        if self._in_body:
            self._missing, self._in_body = _LENGTH.size, False
            return whole
        (length,) = _LENGTH.unpack(whole)
        if length > self._max_frame_bytes:
            detail = f"a frame of {length} bytes is over the limit of {self._max_frame_bytes}"
            raise LinkError("oversized", detail)
        self._missing, self._in_body = length, True
        return self._read_frame(tunnel)


def _key_id(pair: bytes) -> bytes:
    return derive(pair, "key id")
