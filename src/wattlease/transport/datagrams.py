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


class DatagramCodec(Generic[Inbound]):
    """Seals datagrams for a fixed set of peers, and opens theirs."""

    __slots__ = (
        "_builds",
        "_by_name",
        "_by_sender",
        "_format_of",
        "_keys",
        "_kind",
        "_peers",
        "_release",
        "_sender",
        "_unanswered",
    )

    def __init__(
        self, keys: Keyring, peers: list[str], kind: type[Inbound], release: ProductRelease
    ) -> None:
        self._keys, self._peers = keys, peers
        self._kind: type[Inbound] = kind
        self._release = release
        self._format_of: dict[str, int] = {}
        self._builds: dict[str, int] = {}
        self._unanswered: dict[str, int] = {}
        self.rekey()

    @property
    def name(self) -> str:
        return self._keys.name

    def rekey(self) -> None:
        keys = self._keys
        role: Role = "relay" if keys.role == "agent" else "agent"
        self._sender = _sender(keys.current, keys.name)
        self._by_sender: dict[bytes, tuple[str, AESGCMSIV]] = {}
        self._by_name: dict[str, AESGCMSIV] = {}
        for peer in self._peers:
            for generation in keys.generations:
                if pair := keys.pair(role, peer, generation):
                    self._by_sender[_sender(generation, peer)] = (peer, _cipher(pair, role))
                    if generation == keys.current:
                        self._by_name[peer] = _cipher(pair, keys.role)

    def seal(self, peer: str, message: Report | Lease) -> bytes | None:
        """None if no key is shared with that peer."""
        cipher = self._by_name.get(peer)
        if cipher is None:
            return None
        chosen = self._format_for(peer)
        if isinstance(message, Lease) and message.format > chosen:
            chosen = max(
                chosen, min(message.format, Build.unpack(self._builds.get(peer, 0)).newest)
            )
        header, nonce = bytes([chosen]) + self._sender, os.urandom(NONCE_BYTES)
        body = self._release.codecs[chosen].encode(message)
        return header + nonce + cipher.encrypt(nonce, body, header)

    def open(self, datagram: bytes) -> tuple[str, Inbound] | str:
        """The sender and its message, or one word for why the datagram is dropped."""
        if len(datagram) < _NAME_AT:
            return "garbled"
        nonce_at = _NAME_AT + datagram[_NAME_AT - 1]
        header, sealed_at = datagram[:nonce_at], nonce_at + NONCE_BYTES
        found, known = datagram[0], self._by_sender.get(header[1:])
        if found not in self._release.formats:
            return "other_version" if known else "garbled"
        if len(datagram) <= sealed_at + TAG_BYTES:
            return "garbled"
        if known is None:
            return "unknown_sender"
        peer, cipher = known
        nonce, sealed = datagram[nonce_at:sealed_at], datagram[sealed_at:]
        try:
            body = cipher.decrypt(nonce, sealed, header)
            message: Inbound = self._release.decoder(found, self._kind)(body)
        except InvalidTag:
            return "bad_mac"
        except (ValueError, RecursionError):
            return "garbled"
        if isinstance(message, Lease):
            in_use = message.format
        else:
            in_use, self._builds[peer] = found, message.build
        self._format_of[peer] = in_use if in_use in self._release.formats else found
        self._unanswered.pop(peer, None)
        return peer, message

    def _format_for(self, peer: str) -> int:
        formats = self._release.formats
        if self._kind is Lease:
            count = self._unanswered[peer] = self._unanswered.get(peer, 0) + 1
            if count > MOST_UNANSWERED:
                return formats[count % len(formats)]
        return self._format_of.get(peer, formats[0])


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
        receive, open_ = self.socket.recvfrom, self.codec.open
        for count in range(most):
            try:
                datagram, source = receive(MAX_DATAGRAM_BYTES)
            except BlockingIOError:
                return count
            opened = open_(datagram)
            if isinstance(opened, str):
                self.drops[opened] += 1
            else:
                handle(opened[0], opened[1], source)
        return most

    def _transmit(self, datagram: bytes, address: SocketAddress) -> None:
        try:
            self.socket.sendto(datagram, address)
        except OSError:
            self.drops["unsent"] += 1


OpenEndpoint = Callable[..., Endpoint[Any]]
