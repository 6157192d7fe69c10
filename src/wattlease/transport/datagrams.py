"""Datagrams between agents and relays.

    format (1) | key generation (2) | name's length (1) | sender's name | nonce (12) | sealed

The message is msgpack, sealed with AES-256-GCM-SIV under a key for its pair and direction, with the
header as associated data. Each nonce is drawn from the kernel, so no restart or old disk can bring
one back; and if a cloned machine did, this mode would show only whether two messages are the same.

An agent writes in the format that its leases say is in use. A relay answers in that one too, unless
the agent is too old to read it: an older format could leave out part of an order.

Nothing here stops a replay: reports and leases quote each other, so the cores can tell an old one.
"""

import os
import socket
import struct
from collections import Counter
from collections.abc import Callable
from functools import cache
from typing import Any, Generic, TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from wattlease.model.formats import Build, ProductRelease, TooNewError
from wattlease.model.leases import Lease, Report
from wattlease.model.release import THIS
from wattlease.security.keys import Keyring, Role, derive
from wattlease.system.addresses import SocketAddress

NONCE_BYTES = 12
TAG_BYTES = 16
MAX_DATAGRAM_BYTES = 65_507
MOST_UNANSWERED = 4
"""Then an agent tries each of its formats in turn, as the relay may not read its first choice."""

_PREFIX = struct.Struct("!HB")
_NAME_AT = 1 + _PREFIX.size

Inbound = TypeVar("Inbound", Report, Lease)


def _sender(generation: int, name: str) -> bytes:
    """The header, after the format."""
    raw = name.encode()
    return _PREFIX.pack(generation, len(raw)) + raw


def _cipher(pair: bytes, sender: Role) -> AESGCMSIV:
    """One for each direction, so that a datagram cannot be reflected to its sender."""
    return AESGCMSIV(derive(pair, "datagram", sender))


@cache
def _decoders(release: ProductRelease, kind: type) -> dict[int, Callable[[bytes], Any]]:
    return {each: release.decoder(each, kind) for each in release.formats}


class _Peer:
    """All that is kept of one peer, in one place: a look-up that misses the cache is dear."""

    __slots__ = ("build", "format", "name", "sealer", "unanswered")

    def __init__(self, name: str, first_format: int) -> None:
        self.name, self.format = name, first_format
        self.build = self.unanswered = 0
        self.sealer: AESGCMSIV | None = None


class DatagramCodec(Generic[Inbound]):
    """Seals datagrams for a fixed set of peers, and opens theirs."""

    __slots__ = ("_by_sender", "_decoders", "_headers", "_keys", "_kind", "_peers", "_release")

    def __init__(
        self, keys: Keyring, peers: list[str], kind: type[Inbound], release: ProductRelease
    ) -> None:
        self._keys = keys
        self._peers = {name: _Peer(name, release.formats[0]) for name in peers}
        self._kind: type[Inbound] = kind
        self._release = release
        self._decoders = _decoders(release, kind)
        self.rekey()

    @property
    def name(self) -> str:
        return self._keys.name

    def rekey(self) -> None:
        keys = self._keys
        role: Role = "relay" if keys.role == "agent" else "agent"
        sender = _sender(keys.current, keys.name)
        self._headers = {each: bytes([each]) + sender for each in self._release.formats}
        self._by_sender: dict[bytes, tuple[_Peer, AESGCMSIV]] = {}
        for name, peer in self._peers.items():
            peer.sealer = None
            for generation in keys.generations:
                if pair := keys.pair(role, name, generation):
                    self._by_sender[_sender(generation, name)] = (peer, _cipher(pair, role))
                    if generation == keys.current:
                        peer.sealer = _cipher(pair, keys.role)

    def seal(self, peer: str, message: Report | Lease) -> bytes | None:
        """None if no key is shared with that peer."""
        known = self._peers.get(peer)
        if known is None or known.sealer is None:
            return None
        chosen = known.format
        if self._kind is Lease:
            known.unanswered += 1
            if known.unanswered > MOST_UNANSWERED:
                formats = self._release.formats
                chosen = formats[known.unanswered % len(formats)]
        if isinstance(message, Lease) and message.format > chosen:
            chosen = max(chosen, min(message.format, Build.unpack(known.build).newest))
        body = self._release.codecs[chosen].encode(message)
        header, nonce = self._headers[chosen], os.urandom(NONCE_BYTES)
        return header + nonce + known.sealer.encrypt(nonce, body, header)

    def open(self, datagram: bytes) -> tuple[str, Inbound] | str:
        """The sender and its message, or one word for why the datagram is dropped."""
        if len(datagram) < _NAME_AT:
            return "garbled"
        nonce_at = _NAME_AT + datagram[_NAME_AT - 1]
        header, sealed_at = datagram[:nonce_at], nonce_at + NONCE_BYTES
        found, known = datagram[0], self._by_sender.get(header[1:])
        decode = self._decoders.get(found)
        if decode is None:
            return "other_version" if known else "garbled"
        if len(datagram) <= sealed_at + TAG_BYTES:
            return "garbled"
        if known is None:
            return "unknown_sender"
        peer, cipher = known
        nonce, sealed = datagram[nonce_at:sealed_at], datagram[sealed_at:]
        try:
            message: Inbound = decode(cipher.decrypt(nonce, sealed, header))
        except InvalidTag:
            return "bad_mac"
        except (ValueError, RecursionError):
            return "garbled"
        if isinstance(message, Lease):
            peer.format = message.format if message.format in self._decoders else found
        else:
            peer.format, peer.build = found, message.build
        peer.unanswered = 0
        return peer.name, message


def agent_codec(
    keys: Keyring, relays: list[str], release: ProductRelease = THIS
) -> DatagramCodec[Lease]:
    return DatagramCodec(keys, relays, Lease, release)


def relay_codec(
    keys: Keyring, servers: list[str], release: ProductRelease = THIS
) -> DatagramCodec[Report]:
    return DatagramCodec(keys, servers, Report, release)


class Endpoint(Generic[Inbound]):
    """A non-blocking socket that carries only authentic messages, and counts the rest."""

    __slots__ = ("codec", "drops", "socket")

    def __init__(
        self, bound: socket.socket, codec: DatagramCodec[Inbound], drops: Counter[str]
    ) -> None:
        bound.setblocking(False)
        self.socket, self.drops = bound, drops
        self.codec: DatagramCodec[Inbound] = codec

    def send(self, peer: str, address: SocketAddress, message: Report | Lease) -> None:
        try:
            datagram = self.codec.seal(peer, message)
        except TooNewError:
            self.drops["too_new"] += 1
            return
        if datagram is None:
            self.drops["no_key"] += 1
        else:
            self._transmit(datagram, address)

    def drain(self, handle: Callable[[str, Inbound, SocketAddress], None], most: int) -> int:
        """Read up to `most` datagrams, lest a flood starve the timers, and say how many."""
        for count in range(most):
            try:
                datagram, source = self.socket.recvfrom(MAX_DATAGRAM_BYTES)
            except BlockingIOError:
                return count
            opened = self.codec.open(datagram)
            if isinstance(opened, str):
                self.drops[opened] += 1
            elif self._lets_in(opened[0]):
                handle(opened[0], opened[1], source)
        return most

    def _lets_in(self, peer: str) -> bool:
        """A subclass may turn an authentic message away."""
        return True

    def _transmit(self, datagram: bytes, address: SocketAddress) -> None:
        try:
            self.socket.sendto(datagram, address)
        except OSError:
            self.drops["unsent"] += 1


OpenEndpoint = Callable[..., Endpoint[Any]]
