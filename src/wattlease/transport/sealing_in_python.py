"""Seals, sends, receives and opens datagrams, where the native module is not installed.

    format (1) | key generation (2) | name's length (1) | sender's name | nonce (12) | sealed

The body is sealed with AES-256-GCM-SIV, with the header as associated data. Each nonce is drawn
from the kernel, so no restart or old disk can bring one back; and if a cloned machine did, this
mode would show only whether two messages are the same.

`native/wattlease_native.c` has the same functions.
"""

import os
import socket
from collections.abc import Sequence
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from wattlease.system.addresses import SocketAddress

NAME_AT = 4
NONCE_BYTES = 12
TAG_BYTES = 16
MAX_DATAGRAM_BYTES = 65_507

_BUFFER = memoryview(bytearray(MAX_DATAGRAM_BYTES))
"""Shared, as a process reads its datagrams on one thread."""

LoadedKey = Any
"""What `load_key` gives. Each back end has a form of its own."""
Senders = dict[bytes, tuple[Any, LoadedKey]]
"""By the header without its format: the peer that sends it, and the key that opens its bodies."""
Opened = tuple[Any, int, bytes, SocketAddress] | str
"""The peer, the format, the body and the source. Or one word for why the datagram is dropped."""
Outgoing = tuple[socket.socket, SocketAddress, LoadedKey, bytes, bytes]
"""From where and to where it goes, and its key, header and body."""


def load_key(raw: bytes) -> LoadedKey:
    return AESGCMSIV(raw)


def seal(key: AESGCMSIV, header: bytes, body: bytes) -> bytes:
    nonce = os.urandom(NONCE_BYTES)
    return header + nonce + key.encrypt(nonce, body, header)


def unseal(datagram: bytes, source: SocketAddress, senders: Senders, formats: bytes) -> Opened:
    """`formats` has one byte for each format that the caller can read."""
    if len(datagram) < NAME_AT:
        return "garbled"
    nonce_at = NAME_AT + datagram[NAME_AT - 1]
    sealed_at = nonce_at + NONCE_BYTES
    known = senders.get(datagram[1:nonce_at])
    if datagram[0] not in formats:
        return "other_version" if known else "garbled"
    if len(datagram) <= sealed_at + TAG_BYTES:
        return "garbled"
    if known is None:
        return "unknown_sender"
    peer, key = known
    try:
        body = key.decrypt(datagram[nonce_at:sealed_at], datagram[sealed_at:], datagram[:nonce_at])
    except InvalidTag:
        return "bad_mac"
    return peer, datagram[0], body, source


def send(outgoing: Sequence[Outgoing]) -> int:
    """Seal and send each, on sockets that do not block. Gives how many could not be sent."""
    unsent = 0
    for bound, address, key, header, body in outgoing:
        try:
            bound.sendto(seal(key, header, body), address)
        except OSError:
            unsent += 1
    return unsent


def receive(bound: socket.socket, senders: Senders, formats: bytes, most: int) -> list[Opened]:
    """Open up to `most` of the datagrams that wait at a socket that does not block."""
    opened: list[Opened] = []
    for _ in range(most):
        try:
            size, source = bound.recvfrom_into(_BUFFER)
        except BlockingIOError:
            break
        opened.append(unseal(_BUFFER[:size].tobytes(), source, senders, formats))
    return opened
