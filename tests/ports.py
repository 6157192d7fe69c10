"""Ports for servers that a test starts later.

One that the kernel picks can be given to another process's connection in the meantime, so these
come from below its range. Each test worker begins at a place of its own. Other test runs on this
machine begin at the same places, so a port is also claimed for as long as a test could need it.
"""

import os
import socket
from collections import deque
from contextlib import suppress
from functools import cache
from itertools import cycle, islice

FIRST, EACH, WORKERS = 13_000, 400, 16
CLAIMS = 100
"""More than one test takes."""
GANG_BLOCKS = range(20_000, 32_768 - EACH, EACH)
"""The kernel's own range begins at 32,768."""

_worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % WORKERS
_ports = islice(cycle(range(FIRST, FIRST + EACH * WORKERS)), EACH * _worker, None)
_claims = deque()


def _hold(port):
    """By an abstract socket, whose name is held in the same network namespace as the port."""
    with socket.socket(socket.AF_UNIX) as claim:
        claim.bind(f"\0wattlease-test-port-{port}")
        return claim.detach()


def _claim(port):
    _claims.append(_hold(port))
    if len(_claims) > CLAIMS:
        os.close(_claims.popleft())


def free_port():
    """Free for both TCP and UDP, as a relay needs."""
    for _ in range(EACH * WORKERS):
        address = "127.0.0.1", next(_ports)
        try:
            _claim(address[1])
            with socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagram:
                stream.bind(address)
                datagram.bind(address)
        except OSError:
            continue
        return address[1]
    raise OSError("no port is free")


def free_address():
    return f"127.0.0.1:{free_port()}"


def free_addresses(count):
    return [free_address() for _ in range(count)]


@cache
def _gang_block():
    """Held until this process ends."""
    for first in GANG_BLOCKS:
        with suppress(OSError):
            _hold(first)
            return first
    raise OSError("no block of ports is free")


def gang_ports():
    """For `[jobs]`. A gang's ports come from its id, and other workers' jobs have the same."""
    return {"first_port": _gang_block(), "last_port": _gang_block() + EACH - 1}
