"""Looking `HOST:PORT` addresses up."""

import socket
from typing import Any

from wattlease.model.addresses import split

__all__ = ["SocketAddress", "resolve", "split"]

SocketAddress = tuple[Any, ...]


def resolve(address: str) -> tuple[socket.AddressFamily, SocketAddress]:
    """Look a datagram address up. This may block, so daemons do it only as they start."""
    try:
        family, _, _, _, found = socket.getaddrinfo(*split(address), type=socket.SOCK_DGRAM)[0]
    except socket.gaierror as error:
        raise OSError(f"cannot resolve {address}: {error.strerror}") from error
    return family, found
