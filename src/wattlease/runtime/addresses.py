"""`HOST:PORT` addresses."""

import re
import socket
from typing import Any

SocketAddress = tuple[Any, ...]

_ADDRESS = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9_.-]+)):([0-9]{1,5})")


def split(address: str) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if match is None or not 0 < int(match[3]) < 65536:
        raise ValueError(f"{address!r} is not an address like 10.0.0.1:7400 or [fd00::1]:7400")
    return match[1] or match[2], int(match[3])


def resolve(address: str) -> tuple[socket.AddressFamily, SocketAddress]:
    """Look a datagram address up. This may block, so daemons do it only as they start."""
    try:
        family, _, _, _, found = socket.getaddrinfo(*split(address), type=socket.SOCK_DGRAM)[0]
    except socket.gaierror as error:
        raise OSError(f"cannot resolve {address}: {error.strerror}") from error
    return family, found
