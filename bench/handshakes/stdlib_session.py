"""The bytes of every TCP connection between nodes, with no I/O.

    the dialler's hello, in the clear:   "WLT" | length (2) | msgpack
    TLS 1.3, and frames inside it:       body's length (4) | body

The hello only says which pair key to use; TLS proves that both ends hold it. Its ALPN extension
picks the highest version that both read, so nobody in between can force a lower one.
"""

import ssl
import struct
from collections.abc import Collection, Iterator
from hmac import compare_digest

import msgspec
from msgspec import Struct
from stdlib_contexts import pair_context

from wattlease.security.keys import Generation, Keyring, Node, Role, derive

MAGIC = b"WLT"
VERSIONS = (3,)
"""Those that this release reads: of the frames, and of every message that travels in them."""
MAX_HELLO_BYTES = 1024
MAX_HANDSHAKE_BYTES = 16 << 10
"""All that an end takes from a peer that has not proved who it is."""
MAX_FRAME_BYTES = 16 << 20

_HELLO_PREFIX = struct.Struct("!3sH")
_LENGTH = struct.Struct("!I")
_RECORD_BYTES = 1 << 14


class SessionError(OSError):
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
        versions: Collection[int] = VERSIONS,
        max_frame_bytes: int = MAX_FRAME_BYTES,
    ) -> None:
        self.peer = peer
        """Only a claim, until it is `proven`."""
        self.generation = keys.current
        self.version: int | None = None
        self._keys, self._max_frame_bytes = keys, max_frame_bytes
        self._versions = {f"wattlease/{each}": each for each in sorted(versions, reverse=True)}
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls: ssl.SSLObject | None = None
        self._hello = b""
        self._handshake_size = 0
        self._parts: list[bytes] = []
        self._missing, self._in_body = _LENGTH.size, False
        if peer is not None:
            self._dial(peer)

    @property
    def proven(self) -> bool:
        return self.version is not None

    def handshake_bytes(self) -> bytes:
        """What the handshake needs sent now. Ask on connecting, and after each `feed`."""
        return self._outgoing.read()

    def seal(self, body: bytes) -> bytes:
        if self._tls is None or not self.proven:
            raise SessionError("unproven", "nothing may be sent before the handshake ends")
        self._tls.write(_LENGTH.pack(len(body)) + body)
        return self._outgoing.read()

    def feed(self, data: bytes) -> Iterator[bytes]:
        """Yield the body of each frame that `data` completes. May raise `SessionError`."""
        self._incoming.write(data if self._tls else self._read_hello(data))
        if self._tls is None:
            return
        try:
            if not self.proven:
                self._handshake_size += len(data)
                self._shake_hands(self._tls)
            while self._incoming.pending or self._tls.pending():
                if (body := self._read_frame(self._tls)) is not None:
                    yield body
        except ssl.SSLWantReadError:
            if not self.proven and self._handshake_size > MAX_HANDSHAKE_BYTES:
                raise SessionError("oversized", "the handshake is too long") from None
        except ssl.SSLError as error:
            detail = f"the bytes are forged, replayed or from another cluster: {error.reason}"
            raise SessionError("bad_mac", detail) from error

    def _dial(self, peer: Node) -> None:
        keys, pair = self._keys, self._pair_key(peer)
        hello = Hello(keys.role, keys.name, peer[1], self.generation, _key_id(pair))
        body = msgspec.msgpack.encode(hello)
        self._outgoing.write(_HELLO_PREFIX.pack(MAGIC, len(body)) + body)
        self._start_tls(pair, listening=False)
        list(self.feed(b""))

    def _read_hello(self, data: bytes) -> bytes:
        """Returns the bytes that follow it."""
        self._hello += data
        if len(self._hello) < _HELLO_PREFIX.size:
            return b""
        magic, length = _HELLO_PREFIX.unpack_from(self._hello)
        if magic != MAGIC or length > MAX_HELLO_BYTES:
            raise SessionError("garbled", "this is not wattlease, or a release that has no TLS")
        end = _HELLO_PREFIX.size + length
        if len(self._hello) < end:
            return b""
        body, rest, self._hello = self._hello[_HELLO_PREFIX.size : end], self._hello[end:], b""
        try:
            hello = msgspec.msgpack.decode(body, type=Hello)
        except (ValueError, RecursionError) as error:
            raise SessionError("garbled", f"a bad hello: {error}") from error
        self._answer(hello)
        return rest

    def _answer(self, hello: Hello) -> None:
        who = f"{hello.role} {hello.name!r}"
        if hello.listener != self._keys.name:
            raise SessionError("wrong_peer", f"{who} expects {hello.listener!r} at this address")
        self.peer, self.generation = (hello.role, hello.name), hello.generation
        pair = self._pair_key(self.peer)
        if not compare_digest(hello.key_id, _key_id(pair)):
            raise SessionError("bad_mac", f"{who} has another node's or another cluster's key")
        self._start_tls(pair, listening=True)

    def _pair_key(self, peer: Node) -> bytes:
        pair = self._keys.pair(*peer, self.generation)
        if pair is None:
            detail = f"no key of generation {self.generation} for {peer[0]} {peer[1]!r}"
            raise SessionError("unknown_sender", detail)
        return pair

    def _start_tls(self, pair: bytes, listening: bool) -> None:
        context = pair_context(pair, listening, tuple(self._versions))
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=listening)

    def _shake_hands(self, tls: ssl.SSLObject) -> None:
        tls.do_handshake()
        self.version = self._versions.get(tls.selected_alpn_protocol() or "")
        if self.version is None:
            detail = f"the peer reads none of this release's versions: {', '.join(self._versions)}"
            raise SessionError("other_version", detail)

    def _read_frame(self, tls: ssl.SSLObject) -> bytes | None:
        """Read a length or a body, and return the frame if that ends it."""
        while self._missing:
            part = tls.read(min(self._missing, _RECORD_BYTES))
            if not part:
                raise SessionError("closed", "the peer ended the session")
            self._parts.append(part)
            self._missing -= len(part)
        whole, self._parts = b"".join(self._parts), []
        if self._in_body:
            self._missing, self._in_body = _LENGTH.size, False
            return whole
        (length,) = _LENGTH.unpack(whole)
        if length > self._max_frame_bytes:
            detail = f"a frame of {length} bytes is over the limit of {self._max_frame_bytes}"
            raise SessionError("oversized", detail)
        self._missing, self._in_body = length, True
        return self._read_frame(tls)


def _key_id(pair: bytes) -> bytes:
    return derive(pair, "key id")
