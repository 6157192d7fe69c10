"""Datagrams between agents and relays.

    version (1) | key generation (2) | name's length (1) | sender's name | nonce (12) | sealed

The message is msgpack, sealed with AES-256-GCM-SIV under a key for its pair and direction, with the
header as associated data. Each nonce is drawn from the kernel, so no restart or old disk can bring
one back; and if a cloned machine did, this mode would show only whether two messages are the same.

Nothing here stops a replay: reports and leases quote each other, so the cores can tell an old one.
"""

import os
import socket
import struct
from collections import Counter
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from wattlease.model.leases import Lease, Report
from wattlease.security.keys import Keyring, Role, derive
from wattlease.system.addresses import SocketAddress

VERSION = 3
NONCE_BYTES = 12
TAG_BYTES = 16
MAX_DATAGRAM_BYTES = 65_507

_PREFIX = struct.Struct("!BHB")
_encode = msgspec.msgpack.Encoder().encode
_REPORTS = msgspec.msgpack.Decoder(Report)
_LEASES = msgspec.msgpack.Decoder(Lease)

Inbound = TypeVar("Inbound", Report, Lease)


def _header(generation: int, name: str) -> bytes:
    raw = name.encode()
    return _PREFIX.pack(VERSION, generation, len(raw)) + raw


def _key(pair: bytes, sender: Role) -> bytes:
    """One for each direction, so that a datagram cannot be reflected to its sender."""
    return derive(pair, "datagram", sender)


class Codec(Generic[Inbound]):
    """Seals datagrams for a fixed set of peers, and opens theirs."""

    __slots__ = ("_by_header", "_by_name", "_decode", "_header", "_keys", "_peers")

    def __init__(
        self, keys: Keyring, peers: list[str], decoder: "msgspec.msgpack.Decoder[Inbound]"
    ) -> None:
        self._keys, self._peers = keys, peers
        self._decode: Callable[[bytes], Inbound] = decoder.decode
        self.rekey()

    @property
    def name(self) -> str:
        return self._keys.name

    def rekey(self) -> None:
        """Work out every key ahead, but keep no ciphers: each would take 1.3 kB."""
        keys = self._keys
        role: Role = "relay" if keys.role == "agent" else "agent"
        self._header = _header(keys.current, keys.name)
        self._by_header: dict[bytes, tuple[str, bytes]] = {}
        self._by_name: dict[str, bytes] = {}
        for peer in self._peers:
            for generation in keys.generations:
                if pair := keys.pair(role, peer, generation):
                    self._by_header[_header(generation, peer)] = (peer, _key(pair, role))
                    if generation == keys.current:
                        self._by_name[peer] = _key(pair, keys.role)

    def seal(self, peer: str, message: Report | Lease) -> bytes | None:
        """None if no key is shared with that peer."""
        key = self._by_name.get(peer)
        if key is None:
            return None
        header, nonce = self._header, os.urandom(NONCE_BYTES)
        return header + nonce + AESGCMSIV(key).encrypt(nonce, _encode(message), header)

    def open(self, datagram: bytes) -> tuple[str, Inbound] | str:
        """The sender and its message, or one word for why the datagram is dropped."""
        if len(datagram) < _PREFIX.size:
            return "garbled"
        nonce_at = _PREFIX.size + datagram[_PREFIX.size - 1]
        header, sealed_at = datagram[:nonce_at], nonce_at + NONCE_BYTES
        if datagram[0] != VERSION:
            ours = bytes([VERSION]) + header[1:]
            return "other_version" if ours in self._by_header else "garbled"
        if len(datagram) <= sealed_at + TAG_BYTES:
            return "garbled"
        known = self._by_header.get(header)
        if known is None:
            return "unknown_sender"
        peer, key = known
        nonce, sealed = datagram[nonce_at:sealed_at], datagram[sealed_at:]
        try:
            return peer, self._decode(AESGCMSIV(key).decrypt(nonce, sealed, header))
        except InvalidTag:
            return "bad_mac"
        except (ValueError, RecursionError):
            return "garbled"


def agent_codec(keys: Keyring, relays: list[str]) -> Codec[Lease]:
    return Codec(keys, relays, _LEASES)


def relay_codec(keys: Keyring, servers: list[str]) -> Codec[Report]:
    return Codec(keys, servers, _REPORTS)


class Endpoint(Generic[Inbound]):
    """A non-blocking socket that carries only authentic messages, and counts the rest."""

    __slots__ = ("codec", "drops", "socket")

    def __init__(self, bound: socket.socket, codec: Codec[Inbound], drops: Counter[str]) -> None:
        bound.setblocking(False)
        self.socket, self.drops = bound, drops
        self.codec: Codec[Inbound] = codec

    def send(self, peer: str, address: SocketAddress, message: Report | Lease) -> None:
        datagram = self.codec.seal(peer, message)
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
